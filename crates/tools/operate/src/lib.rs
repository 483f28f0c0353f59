//! An operator's tools for a cluster on many machines.
//!
//! None of them stays running, and none starts anything on another machine. They read the cluster file, and ask nodes
//! on their admin ports.

pub mod admin;
mod admin_ports;
pub mod cancel;
pub mod copies;
mod decisions;
pub mod deploy;
pub mod effects;
pub mod export;
pub mod founding;
mod halt;
pub mod key;
pub mod machine;
mod machine_list;
pub mod old_tags;
pub mod place;
pub mod reconcile;
pub mod rollout;
pub mod routing;
pub mod status;
pub mod workflows;

pub use becalm_node::Release;
pub use becalm_node::StuckCall;
