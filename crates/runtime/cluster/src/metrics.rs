//! What each metric means, for the nodes that serve it and the alerts that watch it.

/// Each line has a metric's name, less `becalm_`, and then its meaning.
const HELP: &str = include_str!("metrics.txt");

pub fn metric_help(name: &str) -> Option<&'static str> {
    HELP.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '))
}
