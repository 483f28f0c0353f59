//! The text of a service's secret, which may say whose keys it has and where each may be sent.
//!
//! A *bare* secret is just a key. A *bound* one has a line for each account:
//!
//! ```text
//! account=shop address=https://pay.example key=sk_2 replaces=sk_1
//! account=old-shop address=https://old.example key=sk_0
//! ```

use std::collections::BTreeMap;

/// It has no `Debug`, so that no key is ever printed.
pub struct Secret {
    /// There is at least one.
    pub accounts: Vec<Account>,
}

/// Whoever the service takes the caller for. A service remembers idempotency keys for each account apart.
#[derive(Default)]
pub struct Account {
    /// What stays the same when the key is rotated. Without it, the account is known by its key alone.
    pub name: Option<String>,
    /// Where the key may be sent. Only a bare secret has none.
    pub addresses: Vec<String>,
    pub key: String,
    /// The keys, names and pins under which this same account was known before.
    pub replaces: Vec<String>,
}

const FIELDS: [&str; 4] = ["account", "address", "key", "replaces"];

impl Secret {
    /// An error ends a sentence about the setting, and never quotes the text.
    pub fn parse(text: &str) -> Result<Secret, String> {
        let text = trim_secret(text);
        let is_field = text.split_once('=').is_some_and(|(field, _)| FIELDS.contains(&field));
        if !is_field && !text.contains(char::is_whitespace) {
            return Ok(Secret { accounts: vec![Account { key: sendable(text)?, ..Account::default() }] });
        }
        let (mut accounts, mut lines_by_word) = (Vec::new(), BTreeMap::new());
        for (line, number) in text.replace("\r\n", "\n").split(['\n', '\r']).map(str::trim).zip(1..) {
            if line.is_empty() || line.starts_with('#') {
                continue;
            }
            let account = Account::parse(line).map_err(|problem| format!("{problem}, in line {number}"))?;
            for word in account.aliases() {
                if let Some(first) = lines_by_word.insert(word.to_owned(), number).filter(|&first| first != number) {
                    return Err(format!(
                        "has the same account or key in lines {first} and {number}: give each account one line"
                    ));
                }
            }
            accounts.push(account);
        }
        if accounts.is_empty() { Err("has only comments".into()) } else { Ok(Secret { accounts }) }
    }

    pub fn is_bare(&self) -> bool {
        self.accounts[0].addresses.is_empty()
    }

    /// The account of new workflows, whose calls go to `url` under [`base`](base_of): the first that names that base,
    /// or more of the address. Naming less will not do, since two providers may differ only in their paths.
    pub fn account_for(&self, url: &str, base: &str) -> Option<&Account> {
        let names_base =
            |account: &&Account| account.addresses.iter().any(|it| is_under(url, it) && is_under(it, base));
        if self.is_bare() { self.accounts.first() } else { self.accounts.iter().find(names_base) }
    }
}

impl Account {
    fn parse(line: &str) -> Result<Account, String> {
        let (mut account, mut key) = (Account::default(), None);
        for word in line.split_whitespace() {
            let is_repeated = match word.split_once('=') {
                Some((field, "")) if FIELDS.contains(&field) => return Err(format!("has nothing after `{field}=`")),
                Some(("account", name)) => account.name.replace(name.into()).is_some(),
                Some(("key", text)) => key.replace(sendable(text)?).is_some(),
                Some(("address", address)) => {
                    account.addresses.push(address.into());
                    false
                }
                Some(("replaces", earlier)) => {
                    account.replaces.push(earlier.into());
                    false
                }
                _ => {
                    return Err("must be one key with no blank or line break in it, or lines like \
                                `account=NAME address=URL key=KEY`, but has some other word"
                        .into());
                }
            };
            if is_repeated {
                return Err("has a second `account=` or `key=`".into());
            }
        }
        account.key = key.ok_or("has no `key=`")?;
        if account.addresses.is_empty() { Err("has no `address=`".into()) } else { Ok(account) }
    }

    /// Every word by which a workflow may have been pinned to this account.
    pub fn aliases(&self) -> impl Iterator<Item = &str> {
        self.name.iter().chain([&self.key]).chain(&self.replaces).map(String::as_str)
    }
}

/// Drops what editors and shells put around a secret: a byte order mark, blanks and line breaks.
pub fn trim_secret(text: &str) -> &str {
    text.trim_matches(|it: char| it.is_whitespace() || it == '\u{feff}')
}

fn sendable(key: &str) -> Result<String, String> {
    if key.is_empty() {
        Err("is empty".into())
    } else if let Some(stray) = key.chars().find(|it| !it.is_ascii_graphic()) {
        Err(format!("has the character U+{:04X} in its key, which no bearer token has", u32::from(stray)))
    } else if ['"', '\''].into_iter().any(|quote| key.starts_with(quote) && key.ends_with(quote)) {
        Err("has quotation marks around its key".into())
    } else {
        Ok(key.into())
    }
}

/// The scheme, the host and the port of an address.
pub fn origin_of(url: &str) -> &str {
    let host = url.find("://").map_or(0, |at| at + "://".len());
    &url[..url[host..].find(['/', '?', '#']).map_or(url.len(), |length| host + length)]
}

/// Whether `url` is `address`, or goes on from it with a path or a query.
pub fn is_under(url: &str, address: &str) -> bool {
    let (origin, wanted) = (origin_of(url), origin_of(address));
    let rest = url[origin.len()..].strip_prefix(address[wanted.len()..].trim_end_matches('/'));
    origin.eq_ignore_ascii_case(wanted) && rest.is_some_and(|rest| rest.is_empty() || rest.starts_with(['/', '?']))
}

/// The start of `url` that says which provider it is: its origin, or as much of its path too as one of the `settings`
/// that it is made of gives. What the program adds to that may be edited without a change of provider.
pub fn base_of<'a>(url: &'a str, settings: impl IntoIterator<Item = &'a str>) -> &'a str {
    let starts = settings.into_iter().map(|value| value.split('?').next().unwrap_or_default().trim_end_matches('/'));
    starts.filter(|start| is_under(url, start)).fold(origin_of(url), |a, b| if b.len() > a.len() { b } else { a })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_secret_is_read_as_editors_save_it() {
        for text in ["sk=", "\u{feff}sk=\r\n", " sk= \t\n\n"] {
            let secret = Secret::parse(text).unwrap();
            assert!(secret.is_bare() && secret.accounts[0].key == "sk=", "{text:?}");
        }
        let text = "\u{feff}# live\raccount=a address=http://a key=k= replaces=j \r\n\r\nkey=l\taddress=http://b\r\n";
        let secret = Secret::parse(text).unwrap();
        let aliases = Vec::from_iter(secret.accounts.iter().map(|it| Vec::from_iter(it.aliases()).join(" ")));
        assert_eq!(aliases, ["a k= j", "l"]);
    }

    #[test]
    fn a_secret_that_cannot_work_is_refused_with_the_cause_and_is_not_quoted() {
        for (text, cause) in [
            (" \n", "is empty"),
            ("Bearer hunter2", "no blank"),
            ("hunter2\nhunter3", "line break"),
            ("hunter2\u{200b}", "U+200B"),
            ("hunter2\0", "U+0000"),
            ("\"hunter2\"", "quotation marks"),
            ("key=hunter2", "no `address=`"),
            ("acount=a address=http://a key=hunter2", "some other word, in line 1"),
            ("address=http://a key= hunter2", "nothing after `key=`"),
            ("address=http://a key=hunter2 key=b", "a second"),
            ("account=a address=http://a\nkey=hunter2", "no `key=`, in line 1"),
            ("account=a address=http://a key=hunter2\naccount=a address=http://a key=b", "lines 1 and 2"),
            ("address=http://a key=b replaces=hunter2\naddress=http://a key=hunter2", "lines 1 and 2"),
            ("# hunter2", "only comments"),
        ] {
            let problem = Secret::parse(text).err().expect(text);
            assert!(problem.contains(cause) && !problem.contains("hunter2"), "{problem}");
        }
    }

    #[test]
    fn an_address_covers_only_its_own_host_port_and_path() {
        for url in ["https://a.test/v1", "https://A.test/v1/x", "https://a.test/v1?x"] {
            assert!(is_under(url, "https://a.test/v1/") && is_under(url, "https://a.test"), "{url}");
        }
        for url in ["https://a.test.b.test/", "https://a.test:8/", "https://a.test@b.test/", "http://a.test/"] {
            assert!(!is_under(url, "https://a.test"), "{url}");
        }
        assert!(!is_under("https://a.test/v10", "https://a.test/v1"));
    }

    #[test]
    fn an_account_at_a_host_is_not_taken_for_one_at_another_providers_path_there() {
        let secret = Secret::parse("address=http://a key=old\naddress=http://a/new key=new").unwrap();
        let key = |setting: &str| {
            let url = format!("{setting}/charges");
            secret.account_for(&url, base_of(&url, ["north", setting])).map(|it| it.key.as_str())
        };
        assert_eq!(["http://a", "http://a/new", "http://a/other"].map(key), [Some("old"), Some("new"), None]);
    }
}
