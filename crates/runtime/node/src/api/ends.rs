//! A request that is one read or one merge, as two plain functions that need no flow.
//!
//! The functions know only the main line. Either gives `None` for whatever else, and the request's flow then decides. So
//! errors, arms and sealed keys are written once.

use crate::{Bytes, Cx, Facts, FactsRef, Flow, Reply, Request, Settings, StepId, TableId, Time};

/// Judges a request as [`RouteFn`](crate::RouteFn) does, at this time of its gateway's clock, and replaces the buffer's
/// contents with its parameters. It gives `None`, before it has checked any token, if the route has no [`Ends`].
pub type AdmitFn = fn(&Settings, Time, &Request, &mut Vec<u8>) -> Option<Result<&'static Ends, Reply>>;

/// The compiled ends of one request. Each function takes the parameters that an [`AdmitFn`] gave.
pub struct Ends {
    /// The request's name in the program.
    pub name: &'static str,
    /// The one step that is not pure, and its state, which is a lattice.
    pub step: StepId,
    pub table: TableId,
    /// Whether that step merges one fact. Otherwise it reads one key, and never gives up.
    pub merges: bool,
    /// Finds the key and the fact of the flow's first operation.
    pub parse: fn(&Settings, &[u8], &mut Parsed) -> Option<()>,
    /// Gives the flow's reply, once a read has found these facts under a key that is not sealed, or once a merge is done.
    /// After a merge it is given no facts.
    pub write: fn(&Settings, &[u8], FactsRef) -> Option<Reply>,
    /// Makes the request's flow, which has no `once`. The request is not judged again.
    pub flow: fn(Cx, &[u8]) -> Flow,
}

/// What [`Ends::parse`] has found. Its buffers serve one request after another.
#[derive(Debug, Default)]
pub struct Parsed {
    pub key: Bytes,
    /// One fact for a merge, and none for a read.
    pub facts: Facts,
}
