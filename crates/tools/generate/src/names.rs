//! Names that are fine in Becalm and trouble in Rust: keywords, the prelude, the runtime's own words, and names that
//! become equal when their case or underscores change.

use std::collections::BTreeSet;

use becalm_ir::Type;

use crate::Generator;

const VALUES: &str = "type self Self async await crate super fn impl trait mod move mut ref loop while dyn use pub \
    where unsafe struct static const return break continue box gen try yield macro extern Some None Ok Err Vec \
    a A a_b aB A_B a__b ab _a a_ __ self_ type_ r x1 x_1 X1 cx key facts event value item items before \
    after body request settings state outcome reply route main new clone drop into iter len write read encode decode \
    std core data node i64 bool str u8 fault result status code total args flow types functions schema \
    routes program int out input response start slot form format vec update derived params event_2 a_2 x x_ rule";

const TYPES: &str = "Self Vec String Box Result Some None Ok Err Copy Clone Default Ord Iterator From Into Fn Rc \
    Cx Facts Op Outcome Reply Flow Bytes Fault Json Value Program Schema Settings Request Event Role Node Main Types \
    Shared Std Core Test Build Type Crate AB Ab A_b T Record Record1 BTreeMap Encode lower \
    Answer Decoder Form Merged Read Shape Slot Part Sized Send Drop Debug ToString Lib becalm_data becalm_server";

#[derive(Default)]
pub(crate) struct Names {
    global: BTreeSet<String>,
    /// The names used within the item that is being written.
    local: BTreeSet<String>,
    /// The names, by kind, of items that are never mistaken for a value or for each other.
    apart: BTreeSet<(&'static str, String)>,
}

impl Generator {
    pub(crate) fn type_name(&mut self) -> String {
        let name = self.unused(TYPES);
        self.names.global.insert(name.clone());
        name
    }

    pub(crate) fn global_name(&mut self) -> String {
        let name = self.unused(VALUES);
        self.names.global.insert(name.clone());
        name
    }

    /// Picks a name for a state or a stream. It need only differ from the others of its kind.
    pub(crate) fn item_name(&mut self, kind: &'static str) -> String {
        loop {
            let name = self.word(VALUES);
            if self.names.apart.insert((kind, name.clone())) {
                return name;
            }
        }
    }

    /// Roles become programs, so their names must differ in their letters.
    pub(crate) fn role_name(&mut self) -> String {
        loop {
            let name = self.word(TYPES);
            if self.names.apart.insert(("role", name.to_lowercase().replace('_', ""))) {
                return name;
            }
        }
    }

    /// Like [`Generator::bind`], but sometimes hides a variable, unless it is one that must be `kept`.
    pub(crate) fn rebind(&mut self, ty: &Type, kept: &[&String]) -> String {
        let locals = self.fixed.iter().map(|(name, _)| name).filter(|name| self.names.local.contains(*name));
        match self.dice.among(locals.filter(|name| !kept.contains(name))).cloned() {
            Some(name) if self.dice.percent(25) => {
                self.fixed.push((name.clone(), ty.clone()));
                name
            }
            _ => self.bind(ty),
        }
    }

    pub(crate) fn local_name(&mut self) -> String {
        let name = self.unused(VALUES);
        self.names.local.insert(name.clone());
        name
    }

    pub(crate) fn forget_local_names(&mut self) {
        self.names.local.clear();
    }

    /// Different from each other, though not from anything else.
    pub(crate) fn field_names(&mut self, count: usize) -> Vec<String> {
        let mut names = Vec::new();
        while names.len() < count {
            let name = self.word(VALUES);
            if !names.contains(&name) {
                names.push(name);
            }
        }
        names
    }

    fn word(&mut self, words: &str) -> String {
        self.dice.among(words.split_whitespace()).expect("there are words").to_owned()
    }

    fn unused(&mut self, words: &str) -> String {
        let mut name = self.word(words);
        while self.names.global.contains(&name) || self.names.local.contains(&name) {
            name = if self.dice.percent(70) { self.word(words) } else { format!("{name}_{}", self.dice.below(3)) };
        }
        name
    }
}
