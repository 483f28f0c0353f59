//! Takes each event to its end, one key at a time, in the one world that they share.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard};

use becalm_interpret::{
    Action, Anomaly, Answer, Arrival, Context, Event, HttpRequest, Next, Resumed, Routed, Schedule, Signed, World,
};
use becalm_token::{Keys, Verifier};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout_at};

use super::external::External;

pub struct Events {
    pub context: Context<'static>,
    world: Mutex<World<'static>>,
    /// When the world began, by a clock that cannot be set.
    began: Instant,
    /// Wakes every waiting event, each of which just tries again.
    changed: Notify,
    started: AtomicU64,
    external: External,
    /// One for each `token` of the program.
    verifiers: Mutex<Vec<Verifier>>,
}

impl Events {
    pub fn new(context: Context<'static>) -> Events {
        let world = Mutex::new(World::new(context));
        let verifier = |token| {
            let [keys, issuer, audience] = context.terms_of(token);
            Verifier::new(Keys::parse(keys).expect("the settings are usable"), issuer, audience)
        };
        Events {
            context,
            world,
            began: Instant::now(),
            changed: Notify::new(),
            started: AtomicU64::new(0),
            external: External::new(),
            verifiers: Mutex::new((0..context.program.tokens.len()).map(verifier).collect()),
        }
    }

    /// `signature` is that of a webhook.
    pub fn route(&self, http: HttpRequest, signature: Option<&[u8]>) -> Result<Routed, Answer> {
        let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        self.context.route_with(http, |signed| match signed {
            Signed::Token(token) => {
                let mut verifiers = self.verifiers.lock().expect("a verifier does not panic");
                let claims = verifiers[token].claims(http.authorization.map(str::as_bytes), now);
                claims.map(String::from).map_err(|refusal| refusal.to_string())
            }
            Signed::Body { scheme, secrets } => {
                crate::signatures::signer(scheme).verify(secrets, signature, http.body, now)?;
                Ok(String::new())
            }
        })
    }

    /// The `client` is told nothing if the event is cut short at the deadline, as it would be at a gateway, or if a runtime
    /// error stops it. Past its `once`, it is never cut short.
    pub async fn run(&self, routed: Routed, deadline: Instant, client: oneshot::Sender<Answer>) {
        let mut client = Some(client);
        let mut tell = |answer: &Answer| _ = client.take().map(|client| client.send(answer.clone()));
        let id = self.started.fetch_add(1, Ordering::Relaxed);
        let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64;
        let new_id = || becalm_node::uuid(fastrand::u128(..));
        let arrival = Arrival::new(&self.context.program.requests[routed.request], now, new_id);
        let mut event = Event::start_with(self.context, routed, arrival);
        loop {
            let changed = self.changed.notified();
            if self.world().advance(id, &mut event, &mut Chance) {
                event.early_answer().into_iter().for_each(&mut tell);
                self.pass_the_turn().await;
                continue;
            }
            let late_at = self.world().deadline_of(id);
            match event.next() {
                Next::Answer(answer) => {
                    self.changed.notify_waiters();
                    return tell(answer);
                }
                Next::Errored(fault) if event.early_answer().is_some() => {
                    return eprintln!("a request errored after its early answer ({fault:?}), so the rest is not done");
                }
                Next::Errored(fault) => {
                    eprintln!(
                        "a request errored after a call or a change ({fault:?}), so it keeps its holds and has no answer"
                    );
                    return;
                }
                Next::Action { step, action: Action::Call(call) } => {
                    let outcome = self.external.resolve(self.context, call, &format!("{id}-{step}")).await;
                    assert_eq!(event.resume(outcome), Resumed::Moved);
                }
                Next::Action { .. } if let Some(at) = late_at => _ = timeout_at(self.began + at, changed).await,
                Next::Action { .. } if Instant::now() < deadline => _ = timeout_at(deadline, changed).await,
                Next::Action { .. } if self.world().cut_short(id) => return,
                Next::Action { .. } => changed.await,
            }
        }
    }

    /// Does what no event waits for, and never returns.
    pub async fn work_in_background(&self) {
        loop {
            if let Some(state) = self.world().take_state_over_budget() {
                let state = &self.context.program.states[state].name;
                eprintln!("a rule is over its budget on a key of `{state}`, so some derived facts are missing");
            }
            let changed = self.changed.notified();
            if self.world().work_in_background(&mut Chance) {
                self.pass_the_turn().await;
                continue;
            }
            let next_expiry = self.world().next_expiry();
            match next_expiry {
                Some(due) => _ = timeout_at(self.began + due, changed).await,
                None => changed.await,
            }
        }
    }

    async fn pass_the_turn(&self) {
        self.changed.notify_waiters();
        tokio::task::yield_now().await;
    }

    fn world(&self) -> MutexGuard<'_, World<'static>> {
        let mut world = self.world.lock().expect("the interpreter does not panic");
        world.set_time(self.began.elapsed());
        world
    }
}

/// Races go either way, and nothing fails.
struct Chance;

impl Schedule for Chance {
    fn pick(&mut self, among: usize) -> usize {
        fastrand::usize(..among)
    }

    fn allows(&mut self, _: Anomaly) -> bool {
        false
    }
}
