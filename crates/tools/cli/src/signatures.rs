//! The signatures of webhooks, for the commands that check or make one.

use becalm_ir::Scheme;

/// The code that signs and verifies in this scheme.
pub fn signer(scheme: Scheme) -> becalm_token::Scheme {
    match scheme {
        Scheme::Stripe => becalm_token::Scheme::Stripe,
        Scheme::GitHub => becalm_token::Scheme::GitHub,
        Scheme::Shopify => becalm_token::Scheme::Shopify,
    }
}

#[test]
fn a_gateway_reads_the_header_of_each_scheme() {
    assert!(Scheme::ALL.iter().all(|scheme| becalm_node::Request::is_a_signature(scheme.header().as_bytes())));
}
