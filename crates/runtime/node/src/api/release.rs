//! Which release of Becalm a binary was built from.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{DISK, WIRE};

/// Every release gives these fields, under the name `release`, in its answer to `GET /status`. So any `becalm` can say why it
/// does not understand the rest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub version: String,
    pub disk_format: u32,
    pub wire_format: u32,
}

impl Default for Release {
    fn default() -> Release {
        Release::this()
    }
}

impl Release {
    /// The release of this binary.
    pub fn this() -> Release {
        Release { version: env!("CARGO_PKG_VERSION").into(), disk_format: DISK, wire_format: WIRE }
    }

    /// The one release whose nodes do not say which they are.
    pub fn first() -> Release {
        Release { version: "0.1.0".into(), disk_format: 18, wire_format: 18 }
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} (disk format {}, wire format {})", self.version, self.disk_format, self.wire_format)
    }
}
