//! Compares and copies replicas' data, outside the path of any request.

pub mod catch_up;
pub mod handing;
pub mod repair;
pub mod vetting;
