//! Random values of a program's own types.

use becalm_interpret::Value;
use becalm_ir::{Program, TextRule, Type};

use crate::random::Random;

/// Chooses the texts and numbers in a value. `name` is that of the nearest parameter or field.
pub trait Leaves {
    fn text(&self, random: &mut Random, name: &str, rule: Option<&TextRule>) -> String;
    fn int(&self, random: &mut Random, name: &str, range: (i64, i64)) -> i64;
}

pub fn value(random: &mut Random, leaves: &impl Leaves, program: &Program, name: &str, ty: &Type) -> Value {
    let inner = |random: &mut Random, ty: &Type| value(random, leaves, program, name, ty);
    let several = |random: &mut Random| 0..random.pick(&[0, 1, 1, 2, 2, 3]);
    match ty {
        Type::Bool => Value::Bool(random.chance(0.5)),
        Type::Int(range) => Value::Int(leaves.int(random, name, range.unwrap_or((i64::MIN, i64::MAX)))),
        Type::Text(rule) => Value::Text(leaves.text(random, name, rule.as_ref())),
        Type::Secret => Value::Text(leaves.text(random, name, None)),
        Type::Option(item) => Value::option(random.chance(0.25).then(|| inner(random, item))),
        Type::List(item) => Value::List(several(random).map(|_| inner(random, item)).collect()),
        Type::Set(item) => Value::Set(several(random).map(|_| inner(random, item)).collect()),
        Type::Map(key, item) => {
            Value::Map(several(random).map(|_| (inner(random, key), inner(random, item))).collect())
        }
        Type::Record(fields) => {
            Value::Record(fields.iter().map(|(name, ty)| value(random, leaves, program, name, ty)).collect())
        }
        Type::Enum(id) => {
            let variants = program.variants_in_use(*id);
            let index = random.below(variants.len());
            Value::Variant(index, variants[index].1.as_ref().map(|ty| Box::new(inner(random, ty))))
        }
    }
}

/// The `index`th text that obeys the rule: "a", "b", and so on where it can. Different indexes give different texts
/// until the rule runs out of them.
pub fn nth_text(mut index: usize, rule: Option<&TextRule>) -> String {
    /// Needs escaping in a path, a query, a form and JSON.
    const AWKWARD: &str = "c é/%\"&+";
    let (least, most) = rule.map_or((0, usize::MAX), |rule| rule.length);
    let mut letters: Vec<u8> = match rule.and_then(|rule| rule.alphabet.as_ref()) {
        Some(ranges) => ranges.iter().flat_map(|&(from, to)| from..=to).collect(),
        None if index == 2 && (least..=most).contains(&AWKWARD.len()) => return AWKWARD.to_owned(),
        None => (b'a'..=b'z').collect(),
    };
    letters.sort_by_key(|letter| !letter.is_ascii_lowercase());
    let mut text = String::new();
    while text.len() < most && (index > 0 || text.len() < least.max(1)) {
        text.push(char::from(letters[index % letters.len()]));
        index /= letters.len();
    }
    text
}

/// The `index`th number of the range, counting from the one nearest to zero.
pub fn nth_int(index: usize, (least, most): (i64, i64)) -> i64 {
    let size = i128::from(most) - i128::from(least) + 1;
    let offset = i128::from(0.clamp(least, most)) - i128::from(least) + index as i128;
    (i128::from(least) + offset % size) as i64
}

/// The texts and numbers that a piece of source text spells out. Conditions tend to turn on them.
pub struct Literals {
    pub texts: Vec<String>,
    pub ints: Vec<i64>,
}

impl Literals {
    /// Without phrases, which in a whole program are mostly reasons and messages.
    pub fn of(source: &str) -> Literals {
        let mut literals = Literals::with_phrases(source);
        literals.texts.retain(|text| !text.contains(' '));
        literals
    }

    pub fn with_phrases(source: &str) -> Literals {
        let quoted = source.lines().flat_map(|line| line.split('"').skip(1).step_by(2));
        let words = source.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
        Literals {
            texts: quoted.filter(|text| !text.contains('{')).map(str::to_owned).collect(),
            ints: words.filter_map(|word| word.replace('_', "").parse().ok()).collect(),
        }
    }
}
