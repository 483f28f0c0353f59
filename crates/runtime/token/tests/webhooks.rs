//! The signatures of webhooks. GitHub publishes its vector, and the others were computed with Python's `hmac`.

use becalm_token::Scheme::{self, GitHub, Shopify, Stripe};

const BODY: &[u8] = br#"{"id":"evt_1"}"#;
const NOW: u64 = 1_700_000_000;
const OF_STRIPE: &str = "1e3d4a587cb2a36f93d7444746133dcfcd077e60212c2413513da26d6ddb0cbb";

fn passes(scheme: Scheme, secrets: &str, header: &str, now: u64) -> bool {
    scheme.verify(secrets, Some(header.as_bytes()), BODY, now).is_ok()
}

#[test]
fn each_scheme_signs_as_its_sender_does() {
    let of_github = "sha256=757107ea0eb2509fc211221cce984b8a37570b6d7586c22c46f4379c8b043e17";
    assert_eq!(GitHub.sign("It's a Secret to Everybody", b"Hello, World!", NOW), of_github);
    assert_eq!(Stripe.sign("whsec_first", BODY, NOW), format!("t={NOW},v1={OF_STRIPE}"));
    assert_eq!(Shopify.sign("whsec_first", BODY, NOW), "PwQ9ZFifht3O3vj1vl2OO8vvPkyXNOEBll5lvmtWdZY=");
}

#[test]
fn no_change_to_a_body_or_its_signature_passes() {
    for scheme in [Stripe, GitHub, Shopify] {
        let header = scheme.sign("secret", BODY, NOW);
        assert!(passes(scheme, "secret", &header, NOW) && !passes(scheme, "secreT", &header, NOW));
        assert!(scheme.verify("secret", None, BODY, NOW).is_err());
        assert!(scheme.verify("secret", Some(header.as_bytes()), &[BODY, b" "].concat(), NOW).is_err());
        for at in 0..header.len() {
            let mut changed = header.clone().into_bytes();
            changed[at] ^= 1;
            assert!(scheme.verify("secret", Some(&changed), BODY, NOW).is_err(), "{scheme:?} at {at}");
            assert!(!passes(scheme, "secret", &header[..at], NOW), "{scheme:?} up to {at}");
        }
        let mut others = [Stripe, GitHub, Shopify].into_iter().filter(|&other| other != scheme);
        assert!(others.all(|other| !passes(other, "secret", &header, NOW)));
    }
}

#[test]
fn any_line_of_the_secrets_will_do_but_a_blank_one() {
    let secrets = "\u{feff}old one\r\n\r\n  new one \r\n";
    for scheme in [Stripe, GitHub, Shopify] {
        let signed_by = |secret| passes(scheme, secrets, &scheme.sign(secret, BODY, NOW), NOW);
        assert_eq!(["old one", "new one", "one"].map(signed_by), [true, true, false]);
    }
    let under_no_key = "sha256=18d664b9d737652306e74b0bc898a114b0d4488637182e8c4d1472f0af11c206";
    assert!(!passes(GitHub, secrets, under_no_key, NOW) && !passes(GitHub, "", under_no_key, NOW));
    assert!(Scheme::check_secrets(secrets).is_ok() && Scheme::check_secrets(" \n").is_err());
}

#[test]
fn stripe_may_send_several_signatures_of_which_only_a_fresh_v1_counts() {
    let wrong = "0".repeat(64);
    let rolling = format!("t={NOW},v1={wrong}, v1={OF_STRIPE},v0={wrong}");
    let ages = [NOW - 3600, NOW + 300, NOW + 301].map(|now| passes(Stripe, "whsec_first", &rolling, now));
    assert_eq!(ages, [true, true, false]);
    assert!(!passes(Stripe, "whsec_first", &format!("t={NOW},v0={OF_STRIPE}"), NOW));
    let later = NOW + 3600;
    for renewed in [format!("t={later},t={NOW},v1={OF_STRIPE}"), format!("t={NOW},t={later},v1={OF_STRIPE}")] {
        assert!(!passes(Stripe, "whsec_first", &renewed, later), "{renewed}");
    }
}

#[test]
fn a_comment_is_no_secret() {
    let signed_with = |word: &str| GitHub.sign(word, BODY, NOW);
    assert!(passes(GitHub, "#old\nnew\n", &signed_with("new"), NOW));
    for secrets in ["#old\nnew\n", "new\n  #old", "#old\n#older"] {
        assert!(!passes(GitHub, secrets, &signed_with("#old"), NOW), "{secrets}");
    }
    assert!(["# none yet", "#", "#a\n#b"].into_iter().all(|secrets| Scheme::check_secrets(secrets).is_err()));
    assert!(passes(GitHub, "#x7k\n", &signed_with("#x7k"), NOW), "a lone word is a secret");
}

#[test]
fn settings_share_a_secret_if_any_line_is_in_both() {
    assert!(Scheme::share_a_secret("a\r\nb", " b \nc"));
    assert!(!Scheme::share_a_secret("# shop\n\na", "# shop\n\nab"));
}
