//! A routing map as a configuration of HAProxy 2.6 or later.
//!
//! The file is its operator's, but for the lines from [`BEGIN`] to [`END`]. Those end a frontend with the rules that hash a
//! request's key, and give a backend to each cell. A second file maps partitions to those backends.

use anyhow::{Context, Result, ensure};

use super::{Gateway, KeyPart, Route, RoutingMap, live, resending};

pub const BEGIN: &str = "# BEGIN becalm balancer";
const END: &str = "# END becalm balancer";
const STARTER: &str = include_str!("haproxy.cfg");
/// The line of the starter that an operator must fill in if the gateways have a certificate.
const TLS_LINE: &str = "default-server ssl ca-file FILE verifyhost NAME";
/// A partition that gets more requests a second than this has a hot key, which could overload its cell's few gateways.
const HOT_RATE: usize = 500;
/// HAProxy answers 400 to a client that closes its sending side, although a gateway may be running the request, and a 400 promises
/// that nothing was stored. With this line in a backend it closes the connection instead. A malformed head reaches no backend.
const NO_400: &str = "    errorfile 400 /dev/null";
/// Where HAProxy would close a connection of HTTP/1.1, it resets a stream of HTTP/2 with `REFUSED_STREAM`. That promises that
/// nothing was done, although a gateway may have run the request. So clients get no HTTP/2: this line refuses it to those that
/// just begin with it, and [`ONLY_HTTP1`] offers it to none under TLS.
const NO_HTTP2: &str = "option disable-h2-upgrade";
pub const ONLY_HTTP1: &str = "alpn http/1.1";
/// A gateway that has been given a certificate refuses clear text unread. That is no fault of the client's.
const WANTS_TLS: &str =
    "    http-response return status 503 default-errorfiles if { status 400 } { res.hdr(upgrade) -m found }";
/// A gateway that answers that it is not ready gets no new request, and keeps those that it has. Only silence marks it down.
const UNREADY: &str = "    http-check expect status 200 error-status L7OKC";
/// Requests that wait here for a gateway go newest first, since the oldest are the likeliest to be given up. HAProxy serves the
/// least sum of a request's time and this offset, which must stay within 524 s.
const NEWEST_FIRST: &str = "http-request set-priority-offset date(0,ms),mod(200000),mul(-2)";
/// Takes a gateway's weight and its limit on open requests, which one server does not pass on to another that tracks it.
const AGENT_CHECK: &str = r#"weight 100 agent-check agent-inter 100ms agent-send "GET /ready?agent HTTP/1.0\r\n\r\n""#;

impl RoutingMap {
    /// A new configuration, which [`RoutingMap::haproxy`] completes.
    pub fn haproxy_starter(&self, listen: impl std::fmt::Display) -> String {
        let tls = if self.https { format!("    {TLS_LINE}\n") } else { String::new() };
        let lost = "http-after-response set-status 504 if { status 502 } { res.hdr(gateway-lost) -m found }";
        format!("{STARTER}{tls}\nfrontend service\n    bind {listen}\n    {lost}\n{BEGIN}\n{END}\n")
    }

    /// The configuration with its generated lines brought up to date.
    pub fn haproxy(&self, configuration: &str) -> Result<String> {
        let (before, rest) = configuration.split_once(BEGIN).with_context(|| format!("it lacks the line `{BEGIN}`"))?;
        let (_, after) = rest.split_once(END).with_context(|| format!("it lacks the line `{END}`"))?;
        ensure!(!rest.contains(BEGIN), "it has the line `{BEGIN}` twice");
        let lines = [self.rules(), self.backends()?].concat().join("\n");
        Ok(format!("{before}{BEGIN}: it writes these lines again, and they hold a secret\n{lines}\n{END}{after}"))
    }

    /// Says what an operator must do, unless the configuration speaks TLS just if the gateways do.
    pub fn check_tls(&self, configuration: &str) -> Result<()> {
        let has_tls = configuration.lines().any(|line| {
            let mut words = line.split_whitespace().take_while(|word| !word.starts_with('#'));
            words.next() == Some("default-server") && words.any(|word| word == "ssl")
        });
        ensure!(self.https || !has_tls, "the gateways have no certificate, so take `ssl` out of `default-server`");
        ensure!(!configuration.contains(TLS_LINE), "the gateways have a certificate, so fill in `{TLS_LINE}`");
        ensure!(
            has_tls || !self.https,
            "the gateways have a certificate, so add `{TLS_LINE}` to `defaults`, filled in"
        );
        Ok(())
    }

    /// Says what an operator must change in the lines that are theirs, as in a file that an earlier release wrote.
    pub fn haproxy_warnings(configuration: &str) -> Vec<String> {
        let lines = configuration.lines().map(|line| line.split('#').next().unwrap_or_default());
        let lines = Vec::from_iter(lines.map(|line| Vec::from_iter(line.split_whitespace())));
        let offers_http2 = |words: &&Vec<&str>| {
            let names_it = words.iter().any(|word| word.split(',').any(|it| it == "h2"));
            let is_unasked = words.contains(&"ssl") && !words.contains(&"alpn") && !words.contains(&"no-alpn");
            words.first() == Some(&"bind") && (names_it || is_unasked)
        };
        let mut warnings = Vec::from_iter(lines.iter().filter(offers_http2).map(|words| {
            format!(
                "`{}` may offer HTTP/2, over which HAProxy can say that nothing was done of a request that ran. \
                 Take `h2` out, and with `ssl` write `{ONLY_HTTP1}`",
                words.join(" ")
            )
        }));
        if !lines.iter().any(|words| words.first() == Some(&"hard-stop-after")) {
            warnings.push(
                "live reads will keep the old HAProxy after a reload. Add `hard-stop-after 60s` to `global`".into(),
            );
        }
        warnings
    }

    /// The name of the second file, which belongs beside the configuration.
    pub fn haproxy_map_name(&self) -> String {
        format!("becalm-{}.map", self.cluster.replace(|it: char| !it.is_ascii_alphanumeric(), "-"))
    }

    /// Has a line for each partition of each tier, since HAProxy finds a word in a tree, and a range only in a list.
    pub fn haproxy_map(&self) -> String {
        let (mut lines, sets) = (String::new(), self.gateway_sets());
        for (tier, cell) in self.tiers.iter().enumerate().flat_map(|(tier, all)| all.iter().map(move |it| (tier, it))) {
            let set = sets.binary_search(&&cell.gateways).expect("each cell has a set");
            let places = (cell.first..=cell.last).map(|partition| tier * self.partitions + usize::from(partition));
            lines.extend(places.map(|place| format!("{place} cell-{set}\n")));
        }
        lines
    }

    /// Cells with the same gateways share a backend, so that HAProxy counts all of a gateway's requests together.
    fn gateway_sets(&self) -> Vec<&Vec<usize>> {
        let mut sets = Vec::from_iter(self.tiers.iter().flatten().map(|cell| &cell.gateways));
        sets.sort();
        sets.dedup();
        sets
    }

    fn rules(&self) -> Vec<String> {
        let (mut rules, mut keys) = (vec![NO_HTTP2.to_owned()], Vec::new());
        rules.extend(super::origins::rules(&self.allow_origins));
        let is_divided =
            |&tier: &u16| self.tiers[usize::from(tier)].iter().any(|it| it.gateways.len() < self.gateways.len());
        for route in &self.routes {
            let Some(key) = route.tier.filter(is_divided).map(|tier| (tier, &route.key)) else { continue };
            let number = keys.iter().position(|known| *known == key).unwrap_or(keys.len());
            keys.extend((number == keys.len()).then_some(key));
            rules.push(format!("http-request set-var(req.shape) int({number}) if {}", condition(route)));
        }
        for (number, (tier, key)) in keys.into_iter().enumerate() {
            let (mut steps, escaped) = escaped_key(key);
            let (seed, map) = (&self.hash_seed, self.haproxy_map_name());
            let (width, offset) = ((1u64 << 32) / self.partitions as u64, usize::from(tier) * self.partitions);
            let place = format!("url_dec,xxh3({seed}),and({}),div({width}),add({offset})", u32::MAX);
            steps.push(format!("set-var(req.place) {escaped},{place}"));
            steps.push("track-sc2 var(req.place) table anywhere".into());
            steps.push(format!("set-var(req.cell) var(req.place),map_str({map})"));
            rules.extend(
                steps.iter().map(|step| format!("http-request {step} if {{ var(req.shape) -m int {number} }}")),
            );
        }
        rules.push(NEWEST_FIRST.into());
        rules.extend(resending::rules(self.routes.iter().filter(|route| route.only_reads).map(condition)));
        let is_hot = format!("{{ sc2_http_req_rate(anywhere) gt {HOT_RATE} }}");
        // After a reload, the old process finishes its clients' requests with a map that may be stale.
        let has_a_cell = format!("!{is_hot} {{ var(req.cell),nbsrv -m int gt 0 }} !{{ stopping }}");
        if self.has_live_routes() {
            rules.extend(live::marks(self.routes.iter().filter(|route| route.is_live).map(condition)));
            rules.extend(live::choices(&has_a_cell));
        }
        rules.push(format!("use_backend %[var(req.cell)] if {has_a_cell}"));
        rules.push("default_backend anywhere".into());
        rules.iter().map(|rule| format!("    {rule}")).collect()
    }

    fn has_live_routes(&self) -> bool {
        self.routes.iter().any(|route| route.is_live)
    }

    fn backends(&self) -> Result<Vec<String>> {
        let retries = self.gateways.len().max(3);
        let mut lines = vec![format!("\nbackend anywhere\n    retries {retries}\n    option httpchk GET /ready")];
        lines.push(UNREADY.into());
        lines.extend(resending::check(self.version));
        lines.extend([NO_400, WANTS_TLS, resending::WHEN].map(String::from));
        let places = self.partitions * self.tiers.len().max(1);
        lines.push(format!("    stick-table type integer size {places} store http_req_rate(1s)"));
        for gateway @ Gateway { name, address, admin, .. } in &self.gateways {
            for word in [name, address, admin] {
                let is_plain = word.chars().all(|it| it.is_ascii_alphanumeric() || "-_.:[]".contains(it));
                ensure!(is_plain, "HAProxy cannot be given {word:?} as a name or an address");
            }
            lines.push(format!("{} check{}", server(gateway), at_admin_port(gateway, "")));
        }
        lines.extend(self.twin("anywhere", self.gateways.iter()));
        for (number, set) in self.gateway_sets().into_iter().enumerate() {
            lines.push(format!("\nbackend cell-{number}\n    retries {}", set.len().max(3)));
            lines.extend([NO_400, WANTS_TLS, resending::WHEN].map(String::from));
            let gateways = set.iter().map(|&index| &self.gateways[index]);
            lines.extend(gateways.clone().map(|it| format!("{} track anywhere/{}", server(it), it.name)));
            lines.extend(self.twin(&format!("cell-{number}"), gateways));
        }
        Ok(lines)
    }

    /// The backend that takes the [`live`] reads of this one. A weight and a limit are for the moment, so a stream needs neither.
    fn twin<'a>(&self, name: &str, gateways: impl ExactSizeIterator<Item = &'a Gateway>) -> Vec<String> {
        if !self.has_live_routes() {
            return Vec::new();
        }
        let mut lines = live::backend(name, gateways.len().max(3));
        lines.extend([NO_400, WANTS_TLS, resending::WHEN].map(String::from));
        lines.extend(gateways.map(|it| format!("{} track anywhere/{}", plain_server(it), it.name)));
        lines
    }
}

fn server(gateway: &Gateway) -> String {
    format!("{} {AGENT_CHECK}{}", plain_server(gateway), at_admin_port(gateway, "agent-"))
}

/// Left to itself, HAProxy would take whichever address of a name the system gives first, and the node may be on another.
fn plain_server(Gateway { name, address, last_resolved, .. }: &Gateway) -> String {
    let of_name = last_resolved.filter(|_| address.parse::<std::net::SocketAddr>().is_err());
    let of_name = of_name.map(|ip| format!(" init-addr {ip}")).unwrap_or_default();
    format!("    server {name} {address}{of_name}")
}

/// The options that send a check to a gateway's admin port. Their names begin with `prefix`.
fn at_admin_port(Gateway { address, admin, last_resolved, .. }: &Gateway, prefix: &str) -> String {
    let (host, port) = admin.rsplit_once(':').expect("an endpoint has a port");
    let is_elsewhere = address.rsplit_once(':').is_none_or(|own| own.0 != host);
    let host = last_resolved.map_or(host.into(), |ip| if ip.is_ipv6() { format!("[{ip}]") } else { ip.to_string() });
    // Unlike the other, the agent's option takes an IPv6 address with no brackets.
    let host = if prefix.is_empty() { &host } else { host.trim_matches(['[', ']']) };
    let host = if is_elsewhere { format!(" {prefix}addr {host}") } else { String::new() };
    format!("{host} {prefix}port {port}")
}

/// Whether a request is of this route. A segment's signs are written as numbers, so none means anything to HAProxy.
fn condition(route: &Route) -> String {
    let escape =
        |byte: u8| if byte.is_ascii_alphanumeric() { char::from(byte).into() } else { format!("\\x{byte:02x}") };
    let segment =
        |text: &Option<String>| text.as_ref().map_or("[^/]*".into(), |it| String::from_iter(it.bytes().map(escape)));
    let method = if route.method == "GET" { "GET HEAD" } else { route.method };
    format!("{{ method {method} }} {{ path_reg '^/{}$' }}", Vec::from_iter(route.path.iter().map(segment)).join("/"))
}

/// An expression for a key's bytes, percent-encoded, after the actions that must come before it.
fn escaped_key(key: &[KeyPart]) -> (Vec<String>, String) {
    let segment = |index: &usize| format!("path,field({},/)", index + 2);
    let (mut steps, mut whole) = (Vec::new(), "str()".to_owned());
    for (place, part) in key.iter().enumerate() {
        let variable = format!("req.part{place}");
        match part {
            KeyPart::Text(index) if place == 0 => whole = segment(index),
            KeyPart::Bytes(bytes) => {
                whole += &format!(",concat({})", String::from_iter(bytes.iter().map(|byte| format!("%{byte:02x}"))));
            }
            KeyPart::Text(index) => {
                steps.push(format!("set-var({variable}) {}", segment(index)));
                whole += &format!(",concat(,{variable})");
            }
            KeyPart::Int(index) => {
                steps.extend(escaped_int(&segment(index), &variable));
                whole += &format!(",concat(,{variable})");
            }
        }
    }
    (steps, whole)
}

/// Sets a variable to the encoding of an `Int`. A negative one comes out wrong, which costs its request only time.
fn escaped_int(int: &str, variable: &str) -> [String; 4] {
    const BYTE: &str = "htonl,bytes(3),hex";
    [
        format!("set-var-fmt(req.digits) %[{int},div(4294967296),htonl,hex]%[{int},htonl,hex]"),
        r#"set-var(req.digits) 'var(req.digits),regsub("^(00)+(?=.)",)'"#.into(),
        // Both forms, after a 1 if the long one is right.
        format!(
            "set-var-fmt(req.forms) %[{int},div(240),bool]%[{int},add(8),{BYTE}]\
             %[var(req.digits),length,div(2),add(247),{BYTE}]%[var(req.digits)]"
        ),
        format!(r#"set-var({variable}) 'var(req.forms),regsub("^(?:0(..).*|1..)","\1"),regsub(..,"%\0",g)'"#),
    ]
}
