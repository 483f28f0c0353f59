//! Backups and drops whose locks have all lapsed, with a seed that chooses whose request lands next.
//!
//! Commands are paused and killed, their clocks are wrong, the place fills, and second copies of requests land at any later time.
//! `SEEDS=N` runs more seeds.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;

use chrono::TimeDelta;
use fastrand::Rng;

use super::*;

const COMMANDS: usize = 10;
const CONTENTS: [&str; 3] = ["first", "second", "third"];

/// A command's thread, which runs only between one of its requests and the next.
struct Command {
    /// The verb and the name of each request, before that is made.
    requests: Receiver<(String, String)>,
    /// Whether the request lands.
    permits: Sender<bool>,
    next: (String, String),
    /// Gives the number of the cut, if this is a backup that has succeeded.
    thread: JoinHandle<Option<usize>>,
    is_killed: bool,
}

struct World {
    rng: Rng,
    folder: TempDir,
    place: Place,
    commands: Vec<Command>,
    /// Copies of requests that have landed: a name, and the bytes unless it is a deletion.
    copies: Vec<(String, Option<Vec<u8>>)>,
    is_full: bool,
    cuts: Arc<AtomicUsize>,
    /// The latest cut of any backup that has said that it succeeded.
    promised: usize,
    /// The cut and the pieces of each manifest that has been seen, by its bytes.
    manifests: BTreeMap<Vec<u8>, (usize, Vec<String>)>,
}

#[test]
fn every_listed_backup_is_whole_and_the_latest_has_the_latest_cut_whatever_becomes_of_any_request() {
    for seed in 0..std::env::var("SEEDS").map_or(20, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        World::new(seed).run();
    }
}

/// Notes the number of the cut where a manifest has its time.
fn back_up_numbered(place: &Place, contents: &str, cuts: &AtomicUsize, clock: i64) -> Result<usize> {
    let backup = upload(place, contents, |backup| {
        _ = (place.before_request)("cut", "");
        let began = cuts.fetch_add(1, SeqCst).to_string();
        (Backup { began, ..backup }, DateTime::UNIX_EPOCH + TimeDelta::seconds(clock))
    });
    Ok(backup?.began.parse()?)
}

impl World {
    fn new(seed: u64) -> World {
        let (folder, (commands, copies, is_full, cuts, promised, manifests)) = (folder(), Default::default());
        let (rng, place) = (Rng::with_seed(seed), open(folder.path()));
        World { rng, folder, place, commands, copies, is_full, cuts, promised, manifests }
    }

    fn run(mut self) {
        back_up_numbered(&self.place, CONTENTS[0], &self.cuts, 0).unwrap();
        let mut begun = 0;
        while begun < COMMANDS || !self.commands.is_empty() {
            match self.rng.u8(..20) {
                0 => self.is_full = self.rng.u8(..4) == 0,
                1..4 if !self.copies.is_empty() => self.land_a_copy(),
                4..7 if begun < COMMANDS && self.commands.len() < 3 => {
                    self.begin();
                    begun += 1;
                }
                _ if self.commands.is_empty() => {}
                _ => {
                    // Later commands are favoured, so that they overtake earlier ones.
                    let (index, most) = (self.rng.usize(..6).min(self.commands.len() - 1), 1 << self.rng.u8(..6));
                    self.commands[index].is_killed |= self.rng.u8(..30) == 0;
                    (0..most).find(|_| !self.advance(index));
                }
            }
        }
        while !self.copies.is_empty() {
            self.land_a_copy();
        }
        count_sound(&self.place);

        self.promised = back_up_numbered(&self.place, CONTENTS[0], &self.cuts, 0).unwrap();
        drop_beside_others(&self.place, KEEP_ONE).unwrap();
        self.check();
        assert_eq!(count_sound(&self.place), 1);
    }

    fn begin(&mut self) {
        let ((asks, requests), (permits, permitted)) = (channel(), channel());
        let (mut place, permitted) = (open(self.folder.path()).like_s3(), Mutex::new(permitted));
        place.at_once = 1;
        place.before_request = Box::new(move |verb, name| {
            asks.send((verb.to_owned(), name.to_owned()))?;
            ensure!(permitted.lock().unwrap().recv()?, "the request has failed");
            Ok(())
        });
        let (cuts, kind, clock) = (self.cuts.clone(), self.rng.usize(..6), self.rng.i64(0..20));
        let (count, oldest) = (self.rng.usize(1..3), Backup::ids(&self.place).unwrap().remove(0));
        let thread = std::thread::spawn(move || match CONTENTS.get(kind) {
            Some(contents) => back_up_numbered(&place, contents, &cuts, clock).ok(),
            None => {
                let choice = if kind == 5 { Choice::These(vec![oldest]) } else { Choice::AllButTheLatest(count) };
                drop_beside_others(&place, &choice).ok().and(None)
            }
        });
        self.commands.push(Command { next: requests.recv().unwrap(), requests, permits, thread, is_killed: false });
    }

    /// Lands a command's next request, or fails it. Returns whether the command goes on.
    fn advance(&mut self, index: usize) -> bool {
        let command = &mut self.commands[index];
        let (verb, name) = command.next.clone();
        let lands = !(command.is_killed || self.is_full && verb == "write" || self.rng.u16(..400) == 0);
        command.permits.send(lands).unwrap();
        let mut next = command.requests.recv();
        // Notes have random names, so no choice of the seed's may fall between the reads of two.
        let reads_a_note = |(verb, name): &(String, String)| verb == "read" && name.starts_with("becalm-notes/");
        while reads_a_note(&command.next) && next.as_ref().is_ok_and(reads_a_note) {
            command.permits.send(true).unwrap();
            next = command.requests.recv();
        }
        let goes_on = next.map(|next| command.next = next).is_ok();
        if !goes_on {
            self.promised = self.commands.remove(index).thread.join().unwrap().unwrap_or(0).max(self.promised);
        }
        if lands && ["write", "delete"].contains(&&*verb) {
            self.copies.push((name.clone(), fs::read(self.folder.path().join(name)).ok()));
            self.check();
        }
        goes_on
    }

    fn land_a_copy(&mut self) {
        match self.copies.swap_remove(self.rng.usize(..self.copies.len())) {
            (name, Some(bytes)) => self.place.put(&name, bytes).unwrap(),
            (name, None) => self.place.delete(&name).unwrap(),
        }
        self.check();
    }

    fn check(&mut self) {
        let mut cuts = Vec::new();
        for id in Backup::ids(&self.place).unwrap() {
            let bytes = fs::read(self.folder.path().join("backups").join(&id)).unwrap();
            let (cut, pieces) = self.manifests.entry(bytes).or_insert_with(|| {
                let backup = Backup::load(&self.place, Some(&id)).unwrap();
                (backup.began.parse().unwrap(), backup.files().flat_map(|it| it.pieces()).map(|it| it.0).collect())
            });
            assert!(pieces.iter().all(|piece| self.folder.path().join(piece).exists()), "`{id}` lacks a file");
            cuts.push(*cut);
        }
        assert!(cuts.is_sorted(), "the cuts are listed as {cuts:?}");
        assert!(cuts.last() >= Some(&self.promised), "the cuts {cuts:?} are listed, after {} succeeded", self.promised);
    }
}
