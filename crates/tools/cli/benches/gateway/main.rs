//! `cargo bench -p becalm --bench gateway`: the time that Quillmart's emitted gateway takes, with no runtime behind it.

#[path = "../launch/mod.rs"]
mod launch;

fn main() -> anyhow::Result<()> {
    launch::run("gateway-bench", include_str!("driver.rs"))
}
