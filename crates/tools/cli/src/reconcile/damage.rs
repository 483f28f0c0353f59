//! Tells the keys that a spreadsheet has changed, or added to a list, from those that the cluster has only forgotten.
//!
//! Neither is among the keys that the cluster knows. But a changed key resembles one of those, or has a form that none of them has.

use std::collections::{HashMap, HashSet};

/// A spreadsheet keeps this many digits of a number, and writes zeros for the rest.
const DIGITS_KEPT: usize = 15;
const MONTHS: [&str; 12] = ["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"];
const TOTALS: [&str; 9] =
    ["total", "totals", "subtotal", "grand total", "sum", "count", "average", "summe", "gesamtergebnis"];

/// Compares the cells of one column with the keys that the cluster knows. It keeps only the keys that bear on some cell.
#[derive(Default)]
pub struct Comparison {
    /// Each cell, and whether it is a known key.
    cells: HashMap<String, bool>,
    /// A known key that is not listed, by the cell that a spreadsheet would make of it.
    originals: HashMap<String, String>,
    /// The [`bare`] form of each cell, with a known key that has it too and is not listed.
    lookalikes: HashMap<String, Option<String>>,
    /// The longest known key that is a number with a leading zero.
    padded: String,
    /// The [`pattern`] of each known key that has an odd form.
    odd_patterns: HashSet<String>,
    are_long_numbers_rounded: bool,
}

impl Comparison {
    pub fn new(cells: impl Iterator<Item = String>) -> Comparison {
        let cells = HashMap::from_iter(cells.map(|cell| (cell, false)));
        Comparison {
            lookalikes: cells.keys().map(|cell| (bare(cell), None)).collect(),
            are_long_numbers_rounded: cells
                .keys()
                .filter(|it| is_long(it))
                .all(|it| as_number(it).as_ref() == Some(it)),
            cells,
            ..Comparison::default()
        }
    }

    pub fn add_known(&mut self, key: &str) {
        if is_digits(key) && key.starts_with('0') && key.len() > self.padded.len() {
            self.padded = key.into();
        }
        self.odd_patterns.extend(odd_form(key).map(|_| pattern(key)));
        if let Some(is_known) = self.cells.get_mut(key) {
            *is_known = true;
            return;
        }
        let in_ascii = (!key.is_ascii()).then(|| key.replace(|it: char| !it.is_ascii(), "?"));
        for cell in [as_number(key), in_ascii].into_iter().flatten().filter(|it| self.cells.contains_key(it)) {
            self.originals.insert(cell, key.into());
        }
        if let Some(lookalike) = self.lookalikes.get_mut(&bare(key)) {
            *lookalike = Some(key.into());
        }
    }

    pub fn is_known(&self, cell: &str) -> bool {
        self.cells[cell]
    }

    /// Why this cell may not be the key that was meant. `label` is the first cell of its row.
    pub fn doubt(&self, cell: &str, label: &str) -> Option<String> {
        if let Some(key) = self.originals.get(cell) {
            Some(format!("which is what a spreadsheet makes of {key:?}, and the file lacks that"))
        } else if self.is_known(cell) {
            None
        } else if let Some(key) = &self.lookalikes[&bare(cell)] {
            Some(format!("which the cluster does not know, though it knows {key:?}"))
        } else if is_a_total(cell) || is_a_total(label) {
            Some("and seems to be a row of totals".into())
        } else if is_digits(cell) && cell.len() < self.padded.len() && !cell.starts_with('0') {
            Some(format!("which may have lost leading zeros, since the cluster has {:?}", self.padded))
        } else if is_long(cell) && self.are_long_numbers_rounded {
            Some(format!("which seems to have been rounded to {DIGITS_KEPT} digits"))
        } else {
            let form = odd_form(cell).filter(|_| !self.odd_patterns.contains(&pattern(cell)))?;
            Some(format!("which seems to be {form}, and the cluster has none like it"))
        }
    }
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

fn is_long(text: &str) -> bool {
    is_digits(text) && text.len() > DIGITS_KEPT
}

/// How a spreadsheet writes this key, if it takes it for a number.
fn as_number(key: &str) -> Option<String> {
    let digits = key.trim_start_matches(['+', '0']);
    if is_long(digits) {
        return Some(format!("{:0<1$}", &digits[..DIGITS_KEPT], digits.len()));
    }
    key.parse().ok().filter(|it: &f64| it.is_finite()).map(|number| number.to_string())
}

/// The text without its case, its spaces, its invisible characters, and the marks that make a spreadsheet take it for a text.
fn bare(text: &str) -> String {
    let is_kept = |it: &char| !it.is_whitespace() && !"'\"=\u{ad}\u{200b}\u{200e}\u{200f}\u{feff}".contains(*it);
    text.chars().filter(is_kept).flat_map(char::to_lowercase).collect()
}

/// The text with a `9` for each run of digits, and an `a` for each run of letters.
fn pattern(text: &str) -> String {
    let class = |it: char| {
        if it.is_ascii_digit() {
            '9'
        } else if it.is_ascii_alphabetic() {
            'a'
        } else {
            it
        }
    };
    let mut classes = Vec::from_iter(text.chars().map(class));
    classes.dedup();
    String::from_iter(classes)
}

pub fn is_a_total(cell: &str) -> bool {
    let words = cell.trim().trim_end_matches(':').to_lowercase();
    TOTALS.contains(&&*words)
        || words.starts_with('(') && ["row)", "rows)", "affected)"].iter().any(|it| words.ends_with(it))
}

/// What a spreadsheet or an export has made of a key, or put among the keys, if this text seems to be such a thing.
fn odd_form(text: &str) -> Option<&'static str> {
    let is_number = text.contains(|it: char| it.is_ascii_digit())
        && text.chars().all(|it| it.is_ascii_digit() || it.is_whitespace() || ".,'%$€£".contains(it));
    if is_a_date(text) {
        Some("a date or a time")
    } else if is_number && !is_digits(text) {
        Some("a formatted number")
    } else if text.starts_with(['#', '=', '\'']) || text.chars().all(|it| "-+ ".contains(it)) {
        Some("an error value, a formula, a comment or a rule")
    } else if text.contains(['\u{fffd}', 'Ã', 'Â']) || text.contains("â€") {
        Some("text that was read in the wrong encoding")
    } else {
        None
    }
}

fn is_a_date(text: &str) -> bool {
    let text = text.to_lowercase();
    let parts = Vec::from_iter(text.split(['-', '/', '.', ':', ',', ' ']).filter(|it| !["", "am", "pm"].contains(it)));
    let months = parts.iter().filter(|it| MONTHS.contains(it)).count();
    let are_others_numbers = parts.iter().filter(|it| is_digits(it) && it.len() <= 4).count() + months == parts.len();
    are_others_numbers
        && months <= 1
        && (parts.len() > 2 || parts.len() == 2 && (months == 1 || text.contains(['/', ':'])))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn doubts(known: &[&str], cells: &[&str]) -> Vec<String> {
        let mut comparison = Comparison::new(cells.iter().map(|it| it.to_string()));
        known.iter().for_each(|key| comparison.add_known(key));
        cells.iter().filter_map(|cell| comparison.doubt(cell, cell)).collect()
    }

    #[test]
    fn a_cell_that_a_spreadsheet_has_made_of_a_known_key_names_that_key() {
        let changes = [
            ("0017", "17"),
            ("1.10", "1.1"),
            ("+4915112345", "4915112345"),
            ("12E3", "12000"),
            ("4111111111111111", "4111111111111110"),
            ("tea", "Tea"),
            ("true", "TRUE"),
            ("green tea", "green\u{a0}tea"),
            ("tea", "\u{200b}tea"),
            ("0017", "'0017"),
            ("0017", "=\"0017\""),
            ("чай", "???"),
        ];
        for (key, cell) in changes {
            let found = doubts(&[key], &[cell]);
            assert!(found.len() == 1 && found[0].contains(&format!("{key:?}")), "{cell}: {found:?}");
            assert_eq!(doubts(&[key], &[key]), [""; 0]);
        }
    }

    #[test]
    fn a_known_key_is_doubted_only_if_the_file_lacks_one_that_a_spreadsheet_would_turn_into_it() {
        assert_eq!(doubts(&["17", "0017"], &["17"]).len(), 1);
        assert_eq!(doubts(&["17", "0017"], &["17", "0017"]), [""; 0]);
        assert_eq!(doubts(&["total", "Total", "1-Mar"], &["total", "1-Mar"]), [""; 0]);
    }

    #[test]
    fn a_cell_with_a_form_that_no_known_key_has_is_doubted() {
        let cells = [
            ("42", "leading zeros"),
            ("5500000000000000", "rounded"),
            ("Total", "totals"),
            ("Grand Total:", "totals"),
            ("(3 rows)", "totals"),
            ("1-Mar", "a date"),
            ("3/1/2027", "a date"),
            ("01.03.2027 00:00", "a date"),
            ("12:30", "a time"),
            ("17.0", "formatted number"),
            ("1,234", "formatted number"),
            ("#N/A", "error value"),
            ("-----", "a rule"),
            ("cafÃ©", "encoding"),
        ];
        for (cell, cause) in cells {
            let found = doubts(&["0017", "tea", "2027-02-28"], &[cell]);
            assert!(found.len() == 1 && found[0].contains(cause), "{cell}: {found:?}");
        }
    }

    #[test]
    fn a_forgotten_key_that_is_like_the_known_ones_is_not_doubted() {
        let known = ["0017", "tea", "2027-02-28", "1.5", "7311111111111111111"];
        let forgotten =
            ["0018", "1000", "jam", "c-17", "2027-03-01", "2.25", "7311111111111110000", "7311111111111111112"];
        assert_eq!(doubts(&known[..4], &forgotten), [""; 0]);
        assert_eq!(doubts(&known, &forgotten[7..]), [""; 0]);
    }
}
