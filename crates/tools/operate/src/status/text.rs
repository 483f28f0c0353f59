//! The report for people: one screen, however large the cluster.

use std::fmt::{Display, Formatter, Result};

use becalm_cluster::HUB;
use becalm_node::{LackedKey, Release};

use super::{Node, Numbers, Problem, Report, Shard, State, Stuck, WrongClock};

const IF_NEW_DISKS: &str = "Most of the shard's disks have served for less than these keys' lifetime. \
    The keys stay for as long as that is so: keep the present disks until then.";

/// The most lines that are shown of any one list.
const LINES_SHOWN: usize = 8;

const IF_DOWN: &str =
    "See each node's log. A replica does not start if its volume is not mounted: mount it, and start it.";
const IF_BLANK: &str = "If they have had data, mount its volumes and start the nodes again.\n  \
                        If they are new, `becalm init` starts them empty.";
const IF_SHORT: &str = "First mount any missing volume, or unmount an old one that hides newer data, and start that node again.\n  \
                        If a node's log says that its anchor is a copy, see `becalm prepare --help` for `--moved`.\n  \
                        Only if the data is permanently gone, read the manual, and run \
                        `becalm force-recover CLUSTER NODE --accept-loss` with the one that has the most. That loses writes.";
const IF_UNINHERITED: &str = "First mount any missing volume. If a machine has the data of those earlier replicas, or a backup of it,\n  \
                              see \"Folders from before a split or a merge\" in docs/operations/scaling.md.\n  \
                              Only if all is permanently gone, run `becalm force-recover CLUSTER NODE --accept-loss` \
                              with the first of each line. The shard then starts empty.";
const IF_WRONG_CLOCK: &str = "Set each clock, and restart that machine's nodes. A shard bears only one wrong clock.";

/// The gauges that show files which a node keeps for the operator, with what to do about each.
const KEPT_FILES: [(&str, &str); 3] = [
    ("disk_purge_late", "Erased data may outstay its `within`, since a purge is late or an older copy is kept"),
    ("disk_damaged", "Damaged data was set aside; look at the disk, and delete DATA/damaged once `--ready` passes"),
    ("disk_leftovers", "Leftover files were kept; move DATA/leftovers away, or delete it once `--ready` passes"),
];

impl Display for Report {
    fn fmt(&self, out: &mut Formatter) -> Result {
        let ready: usize = self.roles.iter().map(|role| role.ready).sum();
        let verdict = if self.healthy { "healthy" } else { "NOT healthy" };
        match self.nodes.iter().filter(|node| node.state == State::OtherRelease).count() {
            0 => writeln!(out, "{} is {verdict}: {ready} of {} nodes are ready\n", self.cluster, self.nodes.len())?,
            others => writeln!(
                out,
                "{} cannot be judged: {others} of {} nodes answer as another release of Becalm does. This is {}\n",
                self.cluster,
                self.nodes.len(),
                Release::this()
            )?,
        }
        self.write_roles(out)?;
        self.write_traffic(out)?;

        let nodes = |state| self.nodes.iter().filter(move |node| node.state == state).map(describe_node);
        advise(out, "Down", nodes(State::Down), IF_DOWN)?;
        list(out, "Catching up", nodes(State::CatchingUp))?;
        list(out, "Draining", nodes(State::Draining))?;
        for Problem { title, advice, nodes, .. } in &self.problems {
            let case =
                |(node, count): &(String, u64)| if *count > 1 { format!("{node}: {count}") } else { node.clone() };
            advise(out, title, nodes.iter().map(case), advice)?;
        }
        list(out, "Overdue copies", self.overdue_copies.iter().map(|(node, copy)| format!("{node}: {copy}")))?;
        for (gauge, title) in KEPT_FILES {
            list(out, title, self.nodes.iter().filter(|node| node.gauges.get(gauge) == Some(&1)).map(describe_node))?;
        }
        let shards = || self.shards.iter();
        list(
            out,
            "Shards without a majority",
            shards().filter(|it| !it.has_majority).map(|it| it.replicas.join(", ")),
        )?;
        list(out, "Shards without a leader", shards().filter(|it| it.lacks_leader()).map(describe_leaderless))?;
        let blank = shards().filter(|it| it.needs_init).map(|it| it.replicas.join(", "));
        advise(out, "Shards whose replicas are all blank", blank, IF_BLANK)?;
        let heirs = shards().filter(|it| !it.uninherited.is_empty());
        let heirs = heirs.map(|it| format!("{}, from {}", it.replicas.join(", "), it.uninherited.join(", ")));
        advise(out, "Shards that are blank, and should have inherited data", heirs, IF_UNINHERITED)?;
        let short = shards().filter(|it| it.uninherited.is_empty()).filter_map(|it| {
            Some(format!("{}, of which {} has the most", it.replicas.join(", "), it.recover_from.as_ref()?))
        });
        advise(out, "Shards that wait for the data of a majority", short, IF_SHORT)?;
        let held = shards().filter_map(|it| Some(format!("{}, by {}", it.replicas.join(", "), it.held.as_ref()?)));
        list(out, "Held shards, with their foundings", held)?;
        advise(
            out,
            "Clocks that are far from the others",
            self.wrong_clocks.iter().map(describe_clock),
            IF_WRONG_CLOCK,
        )?;
        let late = shards().flat_map(|it| it.late_expiry.iter().map(move |(state, wait)| (it, state, wait)));
        let late = late.map(|(it, state, wait)| {
            format!("`{state}` at {}, for {} h more", it.replicas.join(", "), wait.div_ceil(3600))
        });
        advise(out, "Open keys that cannot expire yet", late, IF_NEW_DISKS)?;
        let kept = self.kept_promises.iter().map(|(words, nodes)| format!("{}: {words}.", nodes.join(", ")));
        list(out, "Promises that nodes keep in spite of their program or settings", kept)?;
        let erring = self.nodes.iter().filter(|node| get(&node.counters, "rule_errors") > 0.0);
        let erring = erring.map(|node| format!("{}, whose log names the state", node.name));
        list(out, "Runtime errors in rules have dropped derived facts", erring)?;
        list(out, "Lagging", shards().flat_map(|shard| shard.lagging.clone()))?;
        if shards().count() <= LINES_SHOWN {
            list(out, "Leaders", shards().filter_map(describe_leaders))?;
        }
        let hot_keys = self.hot_keys.iter();
        list(
            out,
            "Hot keys",
            hot_keys.map(|it| format!("{}[{}]: about {} takes/s at {}", it.state, it.key, it.takes_per_s, it.node)),
        )?;
        list(out, "The calls that have been stuck longest", self.stuck_calls.iter().map(describe_call))
    }
}

impl Report {
    fn write_roles(&self, out: &mut Formatter) -> Result {
        let cpu = if self.seconds.is_some() { "cores" } else { "CPU s" };
        let width = self.roles.iter().map(|role| role.name.len()).fold(14, usize::max);
        writeln!(
            out,
            "{:<width$}{:>9}{:>9}{:>15}{:>15}{:>15}",
            "mean/most", "ready", "leaders", "connections", "peak MiB", cpu
        )?;
        for role in &self.roles {
            let spread = |measure: &dyn Fn(&Node) -> f64, digits: usize| {
                let members = self.nodes.iter().filter(|node| node.role == role.name && node.error.is_none());
                let values: Vec<_> = members.map(measure).collect();
                let mean = values.iter().sum::<f64>() / values.len() as f64;
                values
                    .into_iter()
                    .reduce(f64::max)
                    .map_or("-".into(), |most| format!("{mean:.digits$}/{most:.digits$}"))
            };
            let links = spread(&|node| get(&node.gauges, "peer_links"), 0);
            let memory = spread(&|node| get(&node.gauges, "peak_memory_bytes") / f64::from(1 << 20), 0);
            let cpu = spread(&|node| get(&node.counters, "cpu_microseconds") / 1e6 / self.seconds.unwrap_or(1.0), 3);
            let ready = format!("{}/{}", role.ready, role.nodes);
            writeln!(out, "{:<width$}{ready:>9}{:>9}{links:>15}{memory:>15}{cpu:>15}", role.name, role.leaders)?;
        }
        Ok(())
    }

    fn write_traffic(&self, out: &mut Formatter) -> Result {
        let total = |name| get(&self.totals.counters, name);
        let cost = |per: f64| {
            // The network's packets and bytes, so with every hop through a hub.
            let [messages, packets, bytes, cpu] =
                ["messages_sent", "peer_writes", "peer_bytes_sent", "cpu_microseconds"].map(|name| total(name) / per);
            format!("{messages:.2} messages, {packets:.2} packets, {bytes:.0} bytes and {cpu:.0} µs of CPU")
        };
        let span = self.seconds.map_or("Since the nodes started".into(), |seconds| format!("In {seconds:.1} s"));
        let [requests, refused, unknown] = ["requests", "refused", "unknown"].map(total);
        let (requests, refused) = (requests + total("requests_shed"), refused + total("requests_shed"));
        writeln!(out, "\n{span}: {requests} requests, {refused} refused (503), {unknown} unknown (504)")?;
        if requests > 0.0 {
            writeln!(out, "  each request: {}", cost(requests))?;
        }
        if let Some(seconds) = self.seconds {
            writeln!(out, "  each node, each second: {}", cost(seconds * self.nodes.len() as f64))?;
        }
        let [resends, dropped, refused] = ["resends", "peer_packets_dropped", "peer_links_refused"].map(total);
        writeln!(out, "  between nodes: {resends} resends, {dropped} packets dropped, {refused} connections refused")?;
        if self.roles.iter().any(|role| role.name == HUB) {
            let [forwarded, direct, probes, dials] =
                ["peer_packets_forwarded", "peer_packets_direct_fallback", "peer_probes_sent", "peer_dials"].map(total);
            writeln!(
                out,
                "  hubs: {forwarded} packets forwarded, {direct} sent around them, {probes} probes, {dials} dials"
            )?;
        }
        Ok(())
    }
}

fn get(numbers: &Numbers, name: &str) -> f64 {
    numbers.get(name).map_or(0.0, |&number| number as f64)
}

fn describe_node(Node { name, machine, zone, error, .. }: &Node) -> String {
    format!("{name} on {machine} in {zone}{}", error.as_ref().map(|error| format!(": {error}")).unwrap_or_default())
}

/// The leaders of a shard, each with the groups that it leads if there are several.
fn describe_leaders(shard: &Shard) -> Option<String> {
    let leads = |name: &String| Some(format!("{name}{}", groups_led_by(shard, Some(name))?));
    Some(Vec::from_iter(shard.replicas.iter().filter_map(leads)).join(", ")).filter(|line| !line.is_empty())
}

fn describe_leaderless(shard: &Shard) -> String {
    shard.replicas.join(", ") + &groups_led_by(shard, None).unwrap_or_default()
}

/// Names the groups that have this leader, or `None` if none has. A shard's only group needs no name.
fn groups_led_by(shard: &Shard, leader: Option<&String>) -> Option<String> {
    let groups = shard.leaders.iter().zip(0..).filter(|(it, _)| it.as_ref() == leader);
    match &groups.map(|(_, index)| index.to_string()).collect::<Vec<_>>()[..] {
        [] => None,
        _ if shard.leaders.len() == 1 => Some(String::new()),
        [group] => Some(format!(" (group {group})")),
        groups => Some(format!(" (groups {})", groups.join(", "))),
    }
}

fn describe_clock(WrongClock { machine, seconds_ahead }: &WrongClock) -> String {
    let (minutes, side) = (seconds_ahead.unsigned_abs() / 60, if *seconds_ahead > 0 { "ahead" } else { "behind" });
    let span = if minutes < 120 { format!("{minutes} min") } else { format!("{:.1} h", minutes as f64 / 60.0) };
    format!("{machine} is {span} {side}")
}

fn describe_call(Stuck { node, call }: &Stuck) -> String {
    let fate = match (call.expired, call.withheld) {
        (true, _) if call.may_have_been_decided => {
            "no longer retried, since a forced recovery may have forgotten a `resolve` or a `cancel`"
        }
        (true, _) => "no longer retried",
        (_, true) => "withheld",
        _ => "still retried",
    };
    let others = match &call.forgotten_calls[..] {
        [] => String::new(),
        keys => format!("; a forced recovery may have forgotten its request's calls {}", keys.join(", ")),
    };
    let lacked = call.lacks.iter().map(|key| format!("; {}", describe_lacked_key(key))).collect::<String>();
    let last = call
        .last_attempt
        .as_ref()
        .map_or(String::new(), |it| format!("; its last attempt at `{}` got {it}", call.service));
    format!("{} at {node} for {} s, {fate}{lacked}{last}{others}", call.idempotency_key, call.seconds)
}

/// Says why a call is withheld, and what to do.
pub fn describe_lacked_key(LackedKey { setting, pin, origin, has_account }: &LackedKey) -> String {
    match has_account {
        true => format!(
            "the key in `{setting}` is not known to be for its address at {origin}. If it is, give the key's line an \
             `address=` for that, and restart the replicas"
        ),
        false => format!(
            "`{setting}` has no key for the account that it began under, at {origin}. Give that account a line, or add \
             `replaces={pin}` to a line that is of the same account, and restart the replicas"
        ),
    }
}

/// Writes a list, and under it what to do, unless the list is empty.
fn advise(out: &mut Formatter, title: &str, lines: impl Iterator<Item = String>, advice: &str) -> Result {
    let mut lines = lines.peekable();
    if lines.peek().is_none() {
        return Ok(());
    }
    list(out, title, lines)?;
    writeln!(out, "  {advice}")
}

fn list(out: &mut Formatter, title: &str, lines: impl Iterator<Item = String>) -> Result {
    let lines: Vec<_> = lines.collect();
    if !lines.is_empty() {
        writeln!(out, "\n{title}:")?;
    }
    lines.iter().take(LINES_SHOWN).try_for_each(|line| writeln!(out, "  {line}"))?;
    if lines.len() > LINES_SHOWN {
        writeln!(out, "  and {} more (see --json)", lines.len() - LINES_SHOWN)?;
    }
    Ok(())
}
