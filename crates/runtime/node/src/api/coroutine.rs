//! A flow as a coroutine, and the handle through which it asks the runtime for operations.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use crate::{Bytes, Facts, Flow, LastRead, Micros, Op, Outcome, Reply, SECOND, Settings, StepId, Time};

/// What the optimiser has proved that a flow need not wait for at one operation. It changes when journal entries are
/// written and awaited, and never what they say. The default waits for everything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Schedule {
    /// A `Seal` sends its fence without waiting for its intent to be committed. The table must have a `sealed_at`.
    pub fence_at_once: bool,
    /// Only pure steps follow this `Settle`, so the answer is stored in the same entry as the decision.
    pub answer_with_decision: bool,
    /// The flow goes on from this `Settle` without waiting for counters to hear of its commits.
    pub skip_commit_wait: bool,
    /// A leader's read of this table, at the same role and key, follows this `Read`. So a gateway may ask for both at once.
    pub then_reads: Option<crate::TableId>,
}

/// The steps of the calls that a workflow may have made in place of one of its calls, in what a forced recovery forgot.
#[derive(Clone, Copy, Debug, Default)]
pub struct OtherCalls {
    /// Those on the other branches of forks that timing can decide.
    pub rivals: &'static [StepId],
    /// Those that may follow, and so depend on how it was answered.
    pub later: &'static [StepId],
}

/// Stands for the body of a response of which only the head came, with nothing to say whether more was to follow. It is
/// not JSON, so it fits only an answer that the status alone decides.
pub const UNKNOWN_BODY: &[u8] = b"\0";

/// Turns a key's facts into the encoding of its value.
pub type Reducer = Rc<dyn Fn(&Facts) -> Bytes>;

/// Given a response's status and body, gives a shorter body that means the same to the flow, if it finds one.
pub type Abridger = fn(u16, &[u8]) -> Option<Vec<u8>>;

/// What a workflow may spend between one outcome and its next operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Budget {
    /// The budget of the program that runs it.
    OfProgram,
    /// So many times the ordinary budget.
    Factor(u8),
    /// The journal shows that this work has been done before, so it ends, whatever it costs now.
    Unlimited,
}

/// The handle through which a flow reads its settings and asks the runtime to perform operations.
#[derive(Clone)]
pub struct Cx(Rc<Mailbox>);

struct Mailbox {
    settings: Rc<Settings>,
    arrived: Time,
    seed: Cell<u64>,
    supplied: RefCell<Option<Box<super::Supplied>>>,
    budget: Cell<Budget>,
    reads_old_tags: Cell<bool>,
    op: Cell<Option<(StepId, Op)>>,
    outcome: Cell<Option<Outcome>>,
    schedule: Cell<Schedule>,
    longest_wait: Cell<Option<u32>>,
    other_calls: Cell<OtherCalls>,
    reducer: RefCell<Option<Reducer>>,
    abridger: Cell<Option<Abridger>>,
    provisos: Cell<Option<&'static super::Provisos>>,
    /// How many of the calls that the flow has yet to make are in the journal that it replays.
    logged_calls: Cell<usize>,
    leaves_call_to_operator: Cell<bool>,
    has_other_settings: Cell<bool>,
    has_own_later_answers: Cell<bool>,
    /// The parts of the flow's memory estimate: the size of its inputs, and the most that it has built or read in one
    /// go.
    given: Cell<usize>,
    gained: Cell<usize>,
}

impl Cx {
    pub fn new(settings: Rc<Settings>) -> Cx {
        Cx::of_request(settings, Time::MAX)
    }

    pub fn of_request(settings: Rc<Settings>, arrived: Time) -> Cx {
        let (op, outcome, schedule, other_calls, reducer, abridger, provisos, given, gained) = Default::default();
        Cx(Rc::new(Mailbox {
            settings,
            arrived,
            seed: Cell::new(0),
            supplied: RefCell::new(None),
            budget: Cell::new(Budget::OfProgram),
            reads_old_tags: Cell::new(true),
            op,
            outcome,
            schedule,
            longest_wait: Cell::new(None),
            other_calls,
            reducer,
            abridger,
            provisos,
            logged_calls: Cell::new(0),
            leaves_call_to_operator: Cell::new(false),
            has_other_settings: Cell::new(false),
            has_own_later_answers: Cell::new(false),
            given,
            gained,
        }))
    }

    /// When the flow's request came, by its gateway's clock. It is only for judging a signed token, before the flow begins.
    pub fn arrived(&self) -> Time {
        self.0.arrived
    }

    /// Gives it the secret from which its ids and the key of its cursors follow.
    pub fn with_seed(self, seed: u64) -> Cx {
        self.0.seed.set(seed);
        self
    }

    pub fn seed(&self) -> u64 {
        self.0.seed.get()
    }

    pub fn milliseconds_at_arrival(&self) -> i64 {
        let now = (self.0.arrived.0 / crate::MILLISECOND) as i64;
        *self.0.supplied.borrow_mut().get_or_insert_default().now.insert(now)
    }

    pub fn id_for(&self, event: &[u8]) -> String {
        let id = super::arrival::id(self.0.seed.get(), event);
        self.0.supplied.borrow_mut().get_or_insert_default().ids.push(id.clone());
        id
    }

    /// What those two have given, if anything.
    pub fn supplied(&self) -> Option<super::Supplied> {
        self.0.supplied.borrow().as_deref().cloned()
    }

    pub fn budget(&self) -> Budget {
        self.0.budget.get()
    }

    /// This is false for a workflow that was admitted before format 26, which must read as it did then.
    pub fn reads_old_tags(&self) -> bool {
        self.0.reads_old_tags.get()
    }

    pub fn starts_with(&self, bytes: usize) {
        self.0.given.update(|given| given + bytes);
    }

    pub fn may_hold(&self, bytes: usize) {
        self.0.gained.update(|gained| gained.max(bytes));
    }

    pub fn settings(&self) -> &Settings {
        &self.0.settings
    }

    /// Sets the schedule of the next operation, and of no other.
    pub fn schedule(&self, schedule: Schedule) {
        self.0.schedule.set(schedule);
    }

    /// Says this of the next operation, which is a call, and of no other.
    pub fn has_other_calls(&self, other_calls: OtherCalls) {
        self.0.other_calls.set(other_calls);
    }

    /// Gives each `Poll` from now on a deadline, so many seconds after the first at its step; or gives it none.
    pub fn waits_at_most(&self, seconds: Option<u32>) {
        self.0.longest_wait.set(seconds);
    }

    /// Sets the reducer of the next operation, which reads several keys, and of no other.
    pub fn reduce_with(&self, reducer: Reducer) {
        self.0.reducer.replace(Some(reducer));
    }

    /// Sets the abridger of the next operation, which is a call, and of no other.
    pub fn abridge_with(&self, abridger: Abridger) {
        self.0.abridger.set(Some(abridger));
    }

    /// Says this of the next operation, which is a call, and of no other.
    pub fn has_provisos(&self, provisos: &'static super::Provisos) {
        self.0.provisos.set(Some(provisos));
    }

    /// Whether the next call is in the journal already. It is asked once for each call.
    pub fn take_logged_call(&self) -> bool {
        self.0.logged_calls.replace(self.0.logged_calls.get().saturating_sub(1)) > 0
    }

    /// Says that no attempt may be made at the next operation, which is a call.
    pub fn leave_call_to_operator(&self) {
        self.0.leaves_call_to_operator.set(true);
    }

    /// Says that a setting in the workflow's event differs from this node's.
    pub fn began_with_other_settings(&self) {
        self.0.has_other_settings.set(true);
    }

    /// Says whether the workflow's gateway had the `later` answers that this code has.
    pub fn began_with_later_answers(&self, are_the_same: bool) {
        self.0.has_own_later_answers.set(are_the_same);
    }

    /// Whether answers that the workflow did not begin with may end its calls. They are written for the present settings.
    pub fn takes_newer_answers(&self) -> bool {
        !self.0.has_other_settings.get()
    }

    pub fn takes_later_answers(&self) -> bool {
        self.takes_newer_answers() || self.0.has_own_later_answers.get()
    }

    pub fn perform(&self, step: StepId, op: Op) -> impl Future<Output = Outcome> {
        self.0.op.set(Some((step, op)));
        poll_fn(|_| self.0.outcome.take().map_or(Poll::Pending, Poll::Ready))
    }
}

/// Roughly how many times more memory stored data takes once it is decoded.
const DECODED: usize = 2;

/// A flow as a coroutine. There is no executor: whoever has an outcome for it resumes it.
pub struct Coroutine {
    cx: Cx,
    flow: Flow,
    /// The last `Read`, until the flow has gone on to something else.
    last_read: LastRead,
}

#[derive(Debug)]
pub enum Next {
    Perform(StepId, Op),
    Reply(Reply),
    /// The flow met a runtime error, which this answer describes.
    RuntimeError(Reply),
}

impl Coroutine {
    /// Wraps a flow, which must have been made with a clone of `cx`.
    pub fn new(cx: Cx, flow: Flow) -> Coroutine {
        Coroutine { cx, flow, last_read: Default::default() }
    }

    /// An estimate of the memory that the flow holds, in bytes.
    pub fn memory_estimate(&self) -> usize {
        self.cx.0.given.get() + self.cx.0.gained.get()
    }

    /// The schedule of the operation that the flow is waiting for.
    pub fn schedule(&self) -> Schedule {
        self.cx.0.schedule.get()
    }

    /// How long the wait may last at whose `Poll` the flow is, if it has a deadline.
    pub(crate) fn longest_wait(&self) -> Option<Micros> {
        self.cx.0.longest_wait.get().map(|seconds| Micros::from(seconds) * SECOND)
    }

    /// What the flow has said of the call that it is waiting for.
    pub fn other_calls(&self) -> OtherCalls {
        self.cx.0.other_calls.get()
    }

    pub fn supplied(&self) -> Option<super::Supplied> {
        self.cx.supplied()
    }

    /// The reducer of the operation that the flow is waiting for.
    pub fn reducer(&self) -> Option<Reducer> {
        self.cx.0.reducer.borrow().clone()
    }

    /// The abridger of the call that the flow is waiting for.
    pub fn abridger(&self) -> Option<Abridger> {
        self.cx.0.abridger.get()
    }

    /// The provisos of the call that the flow is waiting for.
    pub fn provisos(&self) -> Option<&'static super::Provisos> {
        self.cx.0.provisos.get()
    }

    pub fn set_budget(&self, budget: Budget) {
        self.cx.0.budget.set(budget);
    }

    /// Tells a flow that has not begun what [`Cx::reads_old_tags`] is.
    pub fn set_reads_old_tags(&self, reads_them: bool) {
        self.cx.0.reads_old_tags.set(reads_them);
    }

    /// Tells a flow that has not begun how many calls are in its journal.
    pub fn has_logged_calls(&self, count: usize) {
        self.cx.0.logged_calls.set(count);
    }

    /// Whether no attempt may be made at the call that the flow is waiting for.
    pub fn leaves_call_to_operator(&self) -> bool {
        self.cx.0.leaves_call_to_operator.get()
    }

    /// What the `Read` before an [`Op::Poll`] saw.
    pub(crate) fn last_read(&self) -> &LastRead {
        &self.last_read
    }

    /// Fetches into the CPU's cache what [`Coroutine::resume`] needs.
    pub(crate) fn prefetch(&self) {
        // The counts of references lie just before the mailbox.
        crate::prefetch_bytes(Rc::as_ptr(&self.cx.0).cast::<usize>().wrapping_sub(2).cast(), 1);
        crate::prefetch(&*self.cx.0);
        crate::prefetch(&*self.flow);
        crate::prefetch(&self.last_read.seen[..]);
    }

    /// Runs to the next operation or the end. There is no outcome the first time.
    pub fn resume(&mut self, outcome: Option<Outcome>) -> Next {
        let decoded = DECODED * outcome.as_ref().map_or(0, Outcome::bytes_read);
        self.cx.may_hold(decoded);
        crate::count_work(decoded);
        match &outcome {
            Some(Outcome::NoteLost(_)) => return Next::RuntimeError(Reply::note_lost()),
            Some(outcome) => self.last_read.note(outcome),
            None => {}
        }
        self.cx.0.outcome.set(outcome);
        self.cx.0.schedule.take();
        self.cx.0.other_calls.take();
        self.cx.0.reducer.take();
        self.cx.0.abridger.take();
        self.cx.0.provisos.take();
        self.cx.0.leaves_call_to_operator.take();
        match self.flow.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(end) => end.map_or_else(Next::RuntimeError, Next::Reply),
            Poll::Pending => {
                let (step, op) = self.cx.0.op.take().expect("a flow waits only for an operation");
                self.last_read.go_on_to(&op);
                Next::Perform(step, op)
            }
        }
    }
}

/// Whether a merge into so many keys may have stored something. A key that is full or sealed takes nothing, but the
/// other keys of the same merge do.
pub(crate) fn may_have_stored(keys: usize, outcome: &Outcome) -> bool {
    keys > 1 || keys == 1 && matches!(outcome, Outcome::Done | Outcome::MaybeMerged)
}
