//! Writes what existing tools need to run a cluster. The text is in the templates beside this file, with `@name@` for
//! what is filled in. No secret is ever copied into it.

pub mod kubernetes;
pub mod prometheus;
pub mod systemd;

/// A path under the output folder, and its text.
pub type File = (String, String);

fn fill(template: &str, values: &[(&str, &str)]) -> String {
    let value = |name| values.iter().find(|(known, _)| *known == name).expect("every name in a template has a value").1;
    template.split('@').enumerate().map(|(index, part)| if index % 2 == 0 { part } else { value(part) }).collect()
}
