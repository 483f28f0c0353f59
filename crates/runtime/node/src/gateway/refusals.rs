//! The reasons for which a gateway refuses a request. Each promises that the attempt stored nothing.

use crate::Reply;
use crate::sim_hooks::covered;

pub fn overloaded() -> Reply {
    covered("refused for overload");
    Reply::refused("The service is overloaded, or out of room. Nothing was stored; try again shortly.")
}

pub fn no_majority() -> Reply {
    covered("refused for want of a majority");
    Reply::refused("No majority of the replicas can be reached. Nothing was stored; try again shortly.")
}

pub fn held() -> Reply {
    covered("refused by a held shard");
    Reply::refused("The service is being recovered. This attempt stored nothing; send the same request again later.")
}

pub fn closed() -> Reply {
    Reply::refused("This node cannot serve this route as the service requires. Nothing was stored; try another.")
}

pub fn for_a_newer_version() -> Reply {
    Reply::refused("This request is for a version that is not served here. Nothing was stored.")
}

pub fn too_late() -> Reply {
    Reply::refused("What this request waits for did not come in time. Nothing was stored.")
}
