//! Reads an operator's list of machines.
//!
//! A list is often pasted from a spreadsheet. A word that is misread there puts a replica on no machine, or two in one zone,
//! so whatever looks like such a slip is refused.

use std::net::IpAddr;
use std::num::NonZeroU16;

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::Machine;

/// No machine is believed to have more cores than this.
const MOST_CORES: u16 = 1024;
/// A machine's name is one label of the name in its certificate.
const LONGEST_NAME: usize = 55;
/// What the titles of the first two columns may be.
const ADDRESS_TITLES: [&str; 9] =
    ["address", "addresses", "host", "hostname", "hosts", "ip", "ipaddress", "machine", "machines"];
const ZONE_TITLES: [&str; 2] = ["zone", "zones"];

/// One machine a line: `ADDRESS [ZONE] [cores=N]`. A machine without a zone is a zone of its own. `#` starts a comment.
pub fn parse_machines(text: &str) -> Result<Vec<Machine>> {
    let serving = |(machine, is_spare): (Machine, bool)| {
        ensure!(!is_spare, "{} is a spare, which only `becalm scale` can name: leave it out for now", machine.address);
        Ok(machine)
    };
    parse_with_spares(text)?.into_iter().map(serving).collect()
}

/// The same, with whether each line has the word `spare`.
pub fn parse_with_spares(text: &str) -> Result<Vec<(Machine, bool)>> {
    let (mut list, mut zones) = (Vec::<(Machine, bool)>::new(), std::collections::BTreeMap::new());
    let lines = text.trim_start_matches('\u{feff}').lines().flat_map(|line| line.split('\r'));
    for (line, number) in lines.zip(1..) {
        let mut add = || {
            let Some((machine, is_spare)) = parse_line(line)? else { return Ok(()) };
            ensure!(!is_title(&machine), "it has the titles of the columns: delete it, or begin it with `#`");
            for (Machine { address, .. }, _) in &list {
                ensure!(!may_be_one(address, &machine.address), "it names `{address}` again");
                let are_apart = is_local(address).zip(is_local(&machine.address)).is_some_and(|(a, b)| a != b)
                    || [address, &machine.address].iter().any(|it| *it == "localhost")
                        && is_local(address) != is_local(&machine.address);
                ensure!(!are_apart, "of it and `{address}`, one is a loopback address, which the other cannot reach");
            }
            let (zone, known) = (&machine.zone, zones.entry(plain(&machine.zone)).or_insert(machine.zone.clone()));
            ensure!(zone == known, "its zone `{zone}` is almost `{known}`: write them alike, or further apart");
            list.push((apart_from(machine, list.iter().map(|it| &it.0)), is_spare));
            anyhow::Ok(())
        };
        add().with_context(|| format!("line {number} of the list of machines is wrong"))?;
    }
    Ok(list)
}

/// Whether these are one address, or one name, of which either may lack the end of its domain.
fn may_be_one(first: &str, second: &str) -> bool {
    if let (Ok(first), Ok(second)) = (first.parse::<IpAddr>(), second.parse::<IpAddr>()) {
        return first.to_canonical() == second.to_canonical();
    }
    first.split_terminator('.').zip(second.split_terminator('.')).all(|(a, b)| a.eq_ignore_ascii_case(b))
}

/// Whether only its own machine can reach this address. That is not known of a name.
fn is_local(address: &str) -> Option<bool> {
    address.parse().ok().map(|ip: IpAddr| ip.is_loopback()).or((address == "localhost").then_some(true))
}

fn parse_line(line: &str) -> Result<Option<(Machine, bool)>> {
    let mut words = Vec::from_iter(line.split('#').next().unwrap_or_default().split_whitespace());
    let is_spare = words.extract_if(words.len().min(1).., |word| word.eq_ignore_ascii_case("spare")).count() > 0;
    let cores = words.pop_if(|word| word.to_ascii_lowercase().starts_with("cores=")).map(|word| {
        let cores = word["cores=".len()..].parse().ok().filter(|cores: &NonZeroU16| cores.get() <= MOST_CORES);
        cores.with_context(|| format!("it needs 1 to {MOST_CORES} in `{word}`"))
    });
    let (address, zone) = match words[..] {
        [] if cores.is_none() => return Ok(None),
        [address] => (address, address),
        [address, zone] if !zone.contains('=') => (address, zone),
        _ => bail!("it is not like `ADDRESS [ZONE] [cores=N]`"),
    };
    if let Some(word) = words.iter().find(|word| word.contains([',', ';', '"', '\'', '“', '”'])) {
        bail!("`{word}` has a comma, a semicolon or a quote: part the columns with spaces alone");
    }
    Ok(Some((Machine { zone: zone.into(), cores: cores.transpose()?, ..machine_at(address)? }, is_spare)))
}

/// A machine that is a zone of its own, and is named after its address.
pub fn machine_at(address: &str) -> Result<Machine> {
    let is_host_name = address.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
        && address.bytes().any(|byte| byte.is_ascii_alphabetic());
    let host = match address.parse::<IpAddr>() {
        Ok(ip) if ip.is_unspecified() => {
            bail!("`{address}` is no machine's address: give one that the others can reach")
        }
        Ok(_) => address,
        Err(_) if is_host_name => address.split('.').next().unwrap_or(address),
        Err(_) => bail!("`{}` is neither an IP address nor a host's name", address.escape_debug()),
    };
    Ok(Machine { name: host.replace(['.', ':'], "-"), address: address.into(), zone: address.into(), cores: None })
}

/// Gives a new machine a name that none of the `known` ones has. Those keep their names when they change their addresses.
pub fn named_apart(machine: Machine, known: &[Machine]) -> Machine {
    apart_from(machine, known.iter())
}

/// A host's whole name comes before a number, since its agent then arrives at the same, whichever others are added with it.
fn apart_from<'a>(machine: Machine, known: impl Iterator<Item = &'a Machine> + Clone) -> Machine {
    let whole = Some(machine.address.replace(['.', ':'], "-")).filter(|name| name.len() <= LONGEST_NAME);
    let numbered = (2..).map(|nth| format!("{}-n{nth}", machine.name));
    let mut names = [machine.name.clone()].into_iter().chain(whole).chain(numbered);
    let name = names.find(|name| known.clone().all(|it| !it.name.eq_ignore_ascii_case(name)));
    Machine { name: name.expect("there is always another number"), ..machine }
}

fn is_title(Machine { address, zone, .. }: &Machine) -> bool {
    let is_a_word = !address.contains(|it: char| it.is_ascii_digit() || it == '.' || it == ':');
    is_a_word && (ADDRESS_TITLES.contains(&&*plain(address)) || ZONE_TITLES.contains(&&*plain(zone)))
}

/// A name's letters and digits, in lower case. Whatever parts two numbers becomes one space.
fn plain(name: &str) -> String {
    let join = |plain: String, word: &str| {
        let are_numbers = plain.ends_with(char::is_numeric) && word.starts_with(char::is_numeric);
        plain + if are_numbers { " " } else { "" } + word
    };
    let name = icu_normalizer::ComposingNormalizerBorrowed::new_nfkc().normalize(name);
    name.to_lowercase().split(|it: char| !it.is_alphanumeric()).fold(String::new(), join)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slip_is_refused_with_its_line_and_its_cause() {
        for (text, line, cause) in [
            ("10.0.0.1 zone-a\n10.0.0.2 Zone-A", 2, "`Zone-A` is almost `zone-a`"),
            ("10.0.0.1 zone-a\n\n10.0.0.2 zone\u{2013}a", 3, "is almost"),
            ("10.0.0.1 zone-a\n10.0.0.2 zone-a\u{200b}", 2, "is almost"),
            ("10.0.0.1 zone-a\n10.0.0.2 zonea", 2, "is almost"),
            ("Address\tZone\r\n10.0.0.1\ta", 1, "titles"),
            ("# ours\nServer Zone", 2, "titles"),
            ("IP address", 1, "titles"),
            ("10.0.0.1,zone-a", 1, "a comma"),
            ("db1.example;zone-a", 1, "a comma"),
            ("10.0.0.1 \"zone-a\"", 1, "a quote"),
            ("10.0.0.1 core=8", 1, "is not like"),
            ("10.0.0.256", 1, "neither"),
            ("10.0.0.1:7000", 1, "neither"),
            ("10.0.0.1\r10.0.0.1", 2, "again"),
            ("db1.example\nDB1", 2, "again"),
            ("fd00::1\nfd00:0::1", 2, "again"),
            ("0.0.0.0", 1, "no machine's address"),
            ("db1.example\nlocalhost", 2, "loopback"),
            ("127.0.0.1\n10.0.0.2", 2, "loopback"),
            ("10.0.0.1 Z\u{fc}rich\n10.0.0.2 Zu\u{308}rich", 2, "is almost"),
        ] {
            let refusal = format!("{:#}", parse_machines(text).unwrap_err());
            assert!(refusal.starts_with(&format!("line {line} ")) && refusal.contains(cause), "{text}: {refusal}");
        }
        assert!(parse_machines("10.0.0.1 spare").unwrap_err().to_string().contains("is a spare"));
    }

    #[test]
    fn machines_whose_names_begin_alike_are_named_apart() {
        let list = parse_machines("db1.a.example\ndb1.b.example").unwrap();
        assert_eq!(Vec::from_iter(list.iter().map(|it| &*it.name)), ["db1", "db1-b-example"]);
        assert_eq!(named_apart(machine_at("db1.b.example").unwrap(), &list[..1]).name, list[1].name);
    }

    #[test]
    fn addresses_and_zones_that_only_resemble_slips_are_taken() {
        let list = parse_machines("host-1 zone\nhost.example 1-11\n::1 11-1 cores=2\ndb_3 Zürich").unwrap();
        assert_eq!(Vec::from_iter(list.iter().map(|it| &*it.name)), ["host-1", "host", "--1", "db_3"]);
    }
}
