//! Whether one request can come to two routes, which may be of different versions.

use serde::{Deserialize, Serialize};

/// A method, and then the segments of a path.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pattern(pub Vec<Matcher>);

/// What one segment accepts. Each range includes its ends.
#[derive(Clone, Serialize, Deserialize)]
pub enum Matcher {
    Word(String),
    Int(i64, i64),
    Text { length: (usize, usize), alphabet: Vec<(u8, u8)> },
    Any,
}

impl Matcher {
    fn accepts(&self, word: &str) -> bool {
        match self {
            Matcher::Word(own) => own == word,
            Matcher::Int(low, high) => word.parse().is_ok_and(|number: i64| (*low..=*high).contains(&number)),
            Matcher::Text { length, alphabet } => {
                let is_allowed = |byte| alphabet.iter().any(|&(first, last)| (first..=last).contains(&byte));
                (length.0..=length.1).contains(&word.len()) && word.bytes().all(is_allowed)
            }
            Matcher::Any => true,
        }
    }
}

impl Pattern {
    /// Reads a route as guards spell it, such as `GET /files/{}`. That says nothing of its parameters' types.
    pub(super) fn parse(route: &str) -> Pattern {
        let matcher = |word: &str| if word == "{}" { Matcher::Any } else { Matcher::Word(word.into()) };
        Pattern(route.split([' ', '/']).filter(|word| !word.is_empty()).map(matcher).collect())
    }

    /// Two parameters are taken to have a value in common, as they are when an edit is judged.
    pub(super) fn overlaps(&self, other: &Pattern) -> bool {
        let fit = |pair: (&Matcher, &Matcher)| match pair {
            (Matcher::Word(word), matcher) | (matcher, Matcher::Word(word)) => matcher.accepts(word),
            _ => true,
        };
        self.0.len() == other.0.len() && self.0.iter().zip(&other.0).all(fit)
    }
}
