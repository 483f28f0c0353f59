//! `becalm run`: the reference interpreter behind HTTP. One process, no disk, and the meaning that a cluster keeps.

mod connector;
mod events;
mod external;
mod http;
mod live;

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Context as _;
use becalm_interpret::Context;
use becalm_net::http::origins::Origins;
use tokio::net::TcpListener;

use crate::load::load;
use crate::{origins, settings};

#[derive(clap::Args)]
pub struct Args {
    /// A .calm file, or a folder with exactly one
    path: PathBuf,
    /// Where to serve HTTP; port 0 picks a free one
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:8080")]
    listen: SocketAddr,
    #[command(flatten)]
    origins: origins::Args,
    #[command(flatten)]
    settings: settings::Args,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    // Events borrow these for as long as the process lives.
    let loaded = load(&args.path)?;
    let openapi = Box::leak(Box::new(becalm_emit::openapi(loaded.to_emit())));
    let program = Box::leak(Box::new(loaded.program));
    let values = becalm_launch::usable(program, &args.settings.values(program)?)?;
    let settings = becalm_interpret::settings(program, &Vec::from_iter(values))?.leak();
    let events = &*Box::leak(Box::new(events::Events::new(Context { program, settings })));
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let listener = TcpListener::bind(args.listen).await;
        let listener = listener.with_context(|| format!("cannot listen on {}", args.listen))?;
        println!("listening on http://{}", listener.local_addr()?);
        tokio::spawn(events.work_in_background());
        http::serve(listener, events, openapi, Origins::new(&args.origins.allowed)).await
    })
}
