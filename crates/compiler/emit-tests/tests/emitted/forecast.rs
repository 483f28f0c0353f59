//! What a request's compiled ends say that its flow will do. [`crate::twins`] holds every flow to that.

use becalm_node::{Facts, Op, Parsed, Program, Reply, Request, Settings, StepId, TableId, Time};

#[derive(Default)]
pub struct Forecast {
    /// The name and the parameters of a request that was admitted.
    pub admitted: Option<(&'static becalm_node::Ends, Vec<u8>)>,
    pub first: Option<(StepId, Op)>,
    /// A refusal, or what `write` gave.
    pub reply: Option<Reply>,
}

impl Forecast {
    /// `read` gives the facts under a key, unless that is sealed. `parsed` has been used by earlier requests.
    pub fn of(
        gateway: &Program,
        settings: &Settings,
        request: &Request,
        parsed: &mut Parsed,
        read: impl FnOnce(TableId, &Parsed) -> Option<Facts>,
    ) -> Forecast {
        let mut params = b"those of an earlier request".to_vec();
        let ends = match (gateway.schema.edition.admit)(settings, Time::MAX, request, &mut params) {
            Some(Ok(ends)) => ends,
            refusal => return Forecast { reply: refusal.and_then(Result::err), ..Forecast::default() },
        };
        let (mut first, mut reply, table) = (None, None, ends.table);
        if (ends.parse)(settings, &params, parsed).is_some() {
            assert_eq!(parsed.facts.len(), usize::from(ends.merges));
            let (op, facts) = match (ends.merges, parsed.key.clone()) {
                (true, key) => (Op::Merge { table, writes: vec![(key, parsed.facts.clone())] }, Some(Facts::default())),
                (false, key) => (Op::Read { table, keys: vec![key], may_give_up: false }, read(table, parsed)),
            };
            (first, reply) = (Some((ends.step, op)), facts.and_then(|it| (ends.write)(settings, &params, it.view())));
        }
        Forecast { admitted: Some((ends, params)), first, reply }
    }

    /// Compares this with the operations and the reply of the request's flow, byte for byte.
    #[track_caller]
    pub fn check(&self, performed: &[(StepId, Op)], reply: &Reply) {
        if self.first.is_some() {
            assert_eq!(format!("{:?}", self.first), format!("{:?}", performed.first()), "`parse` and the flow differ");
        }
        if let Some(written) = &self.reply {
            assert_eq!(written, reply, "the compiled ends and the flow answer differently");
            assert_eq!(performed.len(), self.first.iter().len(), "the flow did more than its ends");
        }
    }
}
