//! What a workflow does after a forced recovery or a restore.

pub mod forced_commit;
pub mod forced_recovery;
pub mod held;
pub mod recounts;
