//! `cargo bench -p becalm --bench checkout`: the time that one of Quillmart's checkouts takes on all nodes together, in one thread.

#[path = "../launch/mod.rs"]
mod launch;

fn main() -> anyhow::Result<()> {
    launch::run("checkout-bench", include_str!("driver.rs"))
}
