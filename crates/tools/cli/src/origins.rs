//! The option that lets web pages call a service.

use becalm_cluster::WebOrigin;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Let the web pages of this origin, such as https://app.example, call the service, and refuse other pages. May be repeated
    // This sets `Cluster::allow_origins`, which says what it gains, why it is off, and when to turn it on.
    #[arg(long = "allow-origin", value_name = "ORIGIN", value_delimiter = ',')]
    pub allowed: Vec<WebOrigin>,
}
