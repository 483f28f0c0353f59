//! A node's command line.

use std::path::PathBuf;

use becalm_cluster::Size;
use becalm_node::Release;
use lexopt::prelude::*;

pub const USAGE: &str = "\
Runs one node of a Becalm cluster.

  --cluster FILE   the cluster file
  --map FILE       the machine's copy of the map, if that is not beside the cluster file
  --name NODE      which of its nodes this is
  --data DIR       where the node keeps its data (not for gateways or hubs)
  --anchor FILE    a small file outside DIR, which exposes old data (not for gateways or hubs)
  --memory SIZE    the memory budget, such as 512MiB
  --check          read the settings and certificates, print what the node would run, and exit
  --version        print the release of Becalm, with its disk format and its wire format

A node does not start without DIR and its anchor, and makes neither: `becalm prepare` does.
Logs go to standard error, as JSON if BECALM_LOG=json. With BECALM_LOG=stalls, or json,stalls, they name
each iteration of the loop and each sync that takes over 10 ms.";

#[derive(Default)]
pub struct Args {
    pub cluster: PathBuf,
    pub map: Option<PathBuf>,
    pub name: String,
    pub data: Option<PathBuf>,
    pub anchor: Option<PathBuf>,
    pub memory: Option<Size>,
    pub only_checks: bool,
}

impl Args {
    pub fn from_env() -> Result<Args, lexopt::Error> {
        let mut args = Args::default();
        let mut parser = lexopt::Parser::from_env();
        while let Some(arg) = parser.next()? {
            match arg {
                Long("cluster") => args.cluster = parser.value()?.into(),
                Long("map") => args.map = Some(parser.value()?.into()),
                Long("name") => args.name = parser.value()?.string()?,
                Long("data") => args.data = Some(parser.value()?.into()),
                Long("anchor") => args.anchor = Some(parser.value()?.into()),
                Long("memory") => args.memory = Some(parser.value()?.parse()?),
                Long("check") => args.only_checks = true,
                Long("version") | Short('V') => {
                    println!("becalm {}", Release::this());
                    std::process::exit(0);
                }
                Long("help") | Short('h') => {
                    println!("{USAGE}");
                    std::process::exit(0);
                }
                _ => return Err(arg.unexpected()),
            }
        }
        if args.cluster.as_os_str().is_empty() || args.name.is_empty() {
            return Err("--cluster and --name are required".into());
        }
        Ok(args)
    }
}
