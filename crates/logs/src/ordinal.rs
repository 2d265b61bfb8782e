//! Ordinals, which tell identical lines of one instant apart while a resend collapses onto them.
//!
//! An ordinal is an origin and a count. The count is the number of identical lines before it in its
//! request, plus a hash of what translation dropped from it. Two lines with one count are the same
//! if their origins are equal, or if one's is an alias of the other's. Most aliases are what an
//! earlier release would have given, since stored lines keep their origins and resends span upgrades.

use std::hash::Hash;

use hashbrown::{HashMap, HashSet, hash_map::Entry};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

use crate::{
    batch::Row,
    entry::{identity_of, is_known_by_position, unobserved},
};

pub(crate) const SECOND_NANOS: i64 = 1_000_000_000;
/// An ordinal's bits above these are its origin, and are stored apart.
pub(crate) const COUNT_BITS: u32 = 24;
/// Set in an origin that is a [`Place`] above a hash of the request.
const PLACED: u64 = 1 << 39;
const HASH_BITS: u32 = 37;
/// Set in format 2's origin of a request's first seconds, above the top 38 bits of its hash.
const FORMAT_2_FIRST: u64 = 1 << 38;
/// The bits of that hash that a placed origin has too.
const FORMAT_2_MASK: u64 = (1 << 14) - 1;
/// Set alone above the hash of a request that has an `Idempotency-Key`. Such an origin has no alias.
const KEYED: u64 = 1 << 36;
/// Set in the origin of a line with U+FFFD that is known by its content, above its gaps' hash.
const GAPS: u64 = 1 << 37;
/// Set with that, in place of [`Origin::OBSERVED`].
const GAPS_OBSERVED: u64 = 1 << 36;
/// Set in the origin of a line with U+FFFD that is known by its request, above its [`Place`].
const PLACED_GAPS: u64 = PLACED | 3 << HASH_BITS;
const GAPS_PLACE_SHIFT: u32 = HASH_BITS - 2;
/// The bits of its request's hash that such an origin keeps, below its gaps' hash.
const SHORT_BITS: u32 = 21;
/// Set with [`GAPS`] in place of [`KEYED`] before the identity switch, where an earlier release may
/// have stored the line without its key.
const KEYED_EARLY: u64 = 1 << 35;
/// The bits of such an origin by which it finds a copy that is known by the same request.
const EARLY_MASK: u64 = (1 << 8) - 1;

/// Two hashes of a request.
#[derive(Clone, Copy, Default)]
pub(crate) struct Request {
    /// Of its lines in any order, as in format 2.
    pub lines: u64,
    /// Of each stream's in their order.
    pub order: u64,
}

/// Where a line that is known by its request lies, as format 2 judged it.
#[derive(Clone, Copy)]
pub(crate) enum Place {
    /// The line's request does not show a clock of whole seconds.
    Unsure,
    First,
    Later,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Origin(u64);

impl Origin {
    /// A line at a finer time, and any line of format 1.
    pub const NONE: Self = Self(0);
    /// Format 2's, for a second that begins inside its request.
    const FORMAT_2_LATER: Self = Self(1);
    /// A fine clock's line that falls on a whole second.
    pub const BY_CHANCE: Self = Self(2);
    /// A line at a whole second that has a finer time or an offset of its own in its metadata.
    pub const OBSERVED: Self = Self(3);
    /// Never stored: it stands for each of format 2's hashes.
    const ANY_FORMAT_2_FIRST: Self = Self(4);
    /// Never stored: it stands for each hash of gaps.
    const ANY_GAPS: Self = Self(5);
    /// Never stored: it stands for each origin that has no key.
    const ANY_UNKEYED: Self = Self(6);
    /// Never stored: it stands for each of those that is not placed.
    const ANY_UNPLACED: Self = Self(7);

    pub fn of(request: Request, place: Place) -> Self {
        let order = (request.order % (1 << HASH_BITS)) & !FORMAT_2_MASK;
        let lines = request.lines >> (COUNT_BITS + 2) & FORMAT_2_MASK;
        Self(PLACED | (place as u64) << HASH_BITS | order | lines)
    }

    /// A key does not stand alone for its request, or an agent with one fixed header would lose lines.
    pub fn keyed(request: Request, key: u64) -> Self {
        Self(KEYED | ((request.lines ^ key) % KEYED))
    }

    /// The origin of a keyed line before the identity switch. If its clock `is_coarse`, its twins in other
    /// requests that have no key are no copies of it.
    pub fn keyed_early(request: Request, key: u64, is_coarse: bool) -> Self {
        let bits = GAPS
            | KEYED_EARLY
            | (xxh3_64_with_seed(&key.to_le_bytes(), request.lines) % KEYED_EARLY);
        let unkeyed = Self::of(request, Place::Unsure).0 & EARLY_MASK;
        Self(if is_coarse { GAPS_OBSERVED | bits & !EARLY_MASK | unkeyed } else { bits })
    }

    fn is_keyed_early(self) -> bool {
        self.has_gaps() && self.0 & KEYED_EARLY != 0
    }

    /// What a line with an early key, and its copy that has none, have in common.
    fn apart_from_key(self) -> [Self; 2] {
        let request = Self(GAPS | KEYED_EARLY | self.0 & EARLY_MASK);
        match self.is_keyed_early() {
            true if self.0 & GAPS_OBSERVED == 0 => [Self::ANY_UNKEYED; 2],
            true => [Self::ANY_UNPLACED, request],
            false => {
                [Self::ANY_UNKEYED, if self.is_placed() { request } else { Self::ANY_UNPLACED }]
            }
        }
    }

    /// Format 2's origin for a line that has U+FFFD in place of bytes with this hash.
    pub fn with_gaps(self, hash: u32) -> Self {
        let hash = u64::from(hash);
        match self {
            Self::NONE | Self::BY_CHANCE => Self(GAPS | hash),
            Self::OBSERVED => Self(GAPS | GAPS_OBSERVED | hash),
            _ => {
                // An unsure line has only the hash, by which it names its copy that is known by content.
                let request = if self.place() == Place::Unsure as u64 { 0 } else { self.0 };
                let gaps = (request >> SHORT_BITS ^ hash) & FORMAT_2_MASK;
                Self(
                    PLACED_GAPS
                        | self.place() << GAPS_PLACE_SHIFT
                        | gaps << SHORT_BITS
                        | self.short(),
                )
            }
        }
    }

    pub fn is_placed(self) -> bool {
        self.0 & PLACED != 0
    }

    fn is_placed_with_gaps(self) -> bool {
        self.0 & PLACED_GAPS == PLACED_GAPS
    }

    fn place(self) -> u64 {
        self.0 >> if self.is_placed_with_gaps() { GAPS_PLACE_SHIFT } else { HASH_BITS } & 3
    }

    fn short(self) -> u64 {
        self.0 % (1 << SHORT_BITS)
    }

    /// What a placed line has in common with its copy whose gaps were not hashed.
    fn as_placed(self) -> Self {
        Self(PLACED | self.place() << HASH_BITS | self.short())
    }

    fn has_gaps(self) -> bool {
        self.0 & (PLACED | FORMAT_2_FIRST | GAPS) == GAPS
    }

    fn as_gaps(self) -> Self {
        Self(GAPS | self.0 & FORMAT_2_MASK)
    }

    pub fn first_ordinal(self) -> u64 {
        self.0 << COUNT_BITS
    }

    fn as_format_2_first(self) -> Self {
        Self(FORMAT_2_FIRST | self.0 & FORMAT_2_MASK)
    }

    /// The origins that a copy of this line may have, besides its own.
    fn aliases(self) -> [Option<Self>; 4] {
        let later = Some(Self::FORMAT_2_LATER);
        let any_first = Some(Self::ANY_FORMAT_2_FIRST);
        let others = match self {
            Self::BY_CHANCE => [None; 3],
            Self::OBSERVED => [later, any_first, None],
            _ if self.has_gaps() && self.0 & GAPS_OBSERVED != 0 => {
                [later, any_first, Some(Self::OBSERVED)]
            }
            _ if self.has_gaps() => [Some(Self::BY_CHANCE), None, None],
            _ if self.0 & PLACED == 0 => return [None; 4],
            _ => {
                let unhashed = self.is_placed_with_gaps().then(|| self.as_placed());
                let by_content = match unhashed {
                    Some(_) => Self(self.0 >> SHORT_BITS).as_gaps(),
                    None => Self::ANY_GAPS,
                };
                match self.place() {
                    at if at == Place::First as u64 => {
                        [unhashed, Some(self.as_format_2_first()), None]
                    }
                    at if at == Place::Later as u64 => [unhashed, later, None],
                    _ => [unhashed, Some(Self::BY_CHANCE), Some(by_content)],
                }
            }
        };
        [Some(Self::NONE), others[0], others[1], others[2]]
    }

    /// What others' aliases call it.
    fn names(self) -> [Option<Self>; 2] {
        match self.0 & (PLACED | FORMAT_2_FIRST) {
            0 if self.has_gaps() => {
                let any = (self.0 & GAPS_OBSERVED == 0).then_some(Self::ANY_GAPS);
                [Some(self.as_gaps()), any]
            }
            0 => [Some(self), None],
            FORMAT_2_FIRST => [Some(self.as_format_2_first()), Some(Self::ANY_FORMAT_2_FIRST)],
            _ => [(!self.is_placed_with_gaps()).then(|| self.as_placed()), None],
        }
    }

    /// With its names and aliases in the roles given.
    fn marks(self, name: Role, alias: Role) -> impl Iterator<Item = (Role, Self)> {
        let names = self.names().into_iter().flatten().map(move |origin| (name, origin));
        let aliases = self.aliases().into_iter().flatten().map(move |origin| (alias, origin));
        let role = if self.is_keyed_early() { alias } else { name };
        let unkeyed = self.apart_from_key().map(|origin| (role, origin));
        [(Role::Own, self)].into_iter().chain(names).chain(aliases).chain(unkeyed)
    }

    fn left(self) -> impl Iterator<Item = (Role, Self)> {
        self.marks(Role::Name, Role::Alias)
    }

    /// The marks that a copy of this line would have left.
    fn sought(self) -> impl Iterator<Item = (Role, Self)> {
        self.marks(Role::Alias, Role::Name)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Role {
    Own,
    Name,
    Alias,
}

/// A line's identity and ordinal, and perhaps a second such pair that a copy may share instead.
pub(crate) type Digests = [Option<(u128, u64)>; 2];

pub(crate) fn digests(text: &[u8], ordinal: u64) -> Digests {
    let identity = identity_of(text);
    // A file that is read again is observed anew. The lines whose position an earlier release
    // ignored stay distinct from each other, and a line that is known by it is a copy of any.
    let reread = unobserved(identity).map(|rest| {
        let apart = Origin::NONE.with_gaps(xxh3_64_with_seed(identity, ordinal) as u32);
        let apart = apart.first_ordinal() | u64::from(split(ordinal).1);
        (xxh3_128(&rest), if is_known_by_position(text) { ordinal } else { apart })
    });
    [Some((xxh3_128(identity), ordinal)), reread]
}

/// A set of lines. `K` is a line's stream and time.
pub(crate) struct Seen<K> {
    /// By key, digest and count: the first origin, and a number for the marks of the others.
    firsts: HashMap<(K, u128, u32), (Origin, u32)>,
    marks: HashSet<(u32, (Role, Origin))>,
}

impl<K> Default for Seen<K> {
    fn default() -> Self {
        Self { firsts: HashMap::new(), marks: HashSet::new() }
    }
}

fn split(ordinal: u64) -> (Origin, u32) {
    (Origin(ordinal >> COUNT_BITS), (ordinal % (1 << COUNT_BITS)) as u32)
}

/// The ordinal that a line has with a fine clock, if its request left its clock open.
pub(crate) fn with_fine_clock(ordinal: u64) -> Option<u64> {
    let (origin, count) = split(ordinal);
    let is_open = origin.is_placed()
        && !origin.is_placed_with_gaps()
        && origin.place() == Place::Unsure as u64;
    is_open.then(|| Origin::BY_CHANCE.first_ordinal() | u64::from(count))
}

/// Whether two copies of a line came with one `Idempotency-Key`, and so are no twins.
pub(crate) fn share_key(first: u64, second: u64) -> bool {
    let origin = split(first).0;
    first == second && (origin.0 & !(KEYED - 1) == KEYED || origin.is_keyed_early())
}

/// Whether two lines that differ in nothing but these ordinals are one line.
pub(crate) fn are_copies(first: u64, second: u64) -> bool {
    let (first, count) = split(first);
    let (second, other_count) = split(second);
    count == other_count
        && (first == second || second.sought().any(|mark| first.left().any(|left| left == mark)))
}

impl<K: Copy + Hash + Eq> Seen<K> {
    pub fn is_empty(&self) -> bool {
        self.firsts.is_empty()
    }

    pub fn contains(&self, key: K, line: Digests) -> bool {
        line.into_iter().flatten().any(|(digest, ordinal)| {
            let (origin, count) = split(ordinal);
            self.firsts
                .get(&(key, digest, count))
                .is_some_and(|&first| self.has_copy(first, origin))
        })
    }

    /// Adds a line unless it is a repeat, and returns whether it did.
    pub fn insert(&mut self, key: K, line: Digests) -> bool {
        line.into_iter().flatten().all(|(digest, ordinal)| self.insert_one(key, digest, ordinal))
    }

    fn insert_one(&mut self, key: K, digest: u128, ordinal: u64) -> bool {
        let (origin, count) = split(ordinal);
        let number = self.firsts.len() as u32;
        let group = match self.firsts.entry((key, digest, count)) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => {
                new.insert((origin, number));
                return true;
            }
        };
        let is_new = !self.has_copy(group, origin);
        self.marks.extend(origin.left().filter(|_| is_new).map(|mark| (group.1, mark)));
        is_new
    }

    fn has_copy(&self, (first, number): (Origin, u32), origin: Origin) -> bool {
        origin.sought().any(|mark| {
            first.left().any(|left| left == mark) || self.marks.contains(&(number, mark))
        })
    }
}

/// Adds to each ordinal how many identical entries came before. `rows` are by stream and time.
pub(crate) fn count_identical(rows: &mut [Row], texts: &[u8]) {
    let mut counts = HashMap::new();
    let mut seen = Seen::default();
    let instants = rows.chunk_by_mut(|a, b| (a.stream, a.time) == (b.stream, b.time));
    for rows in instants.filter(|rows| rows.len() > 1) {
        let has_one_origin =
            rows.iter().all(|row| split(row.ordinal).0 == split(rows[0].ordinal).0);
        for row in rows {
            let text = &texts[row.text.clone()];
            let key = (row.stream, row.time);
            let line = (key, row.ordinal, identity_of(text));
            let before = counts.entry(line).or_insert(0);
            let (origin, count) = split(row.ordinal);
            // A collector may batch a retry beside its original.
            while *before == 0 || !is_known_by_position(text) {
                let count = (u64::from(count) + *before) % (1 << COUNT_BITS);
                row.ordinal = origin.first_ordinal() | count;
                *before += 1;
                // A twin whose origin is an alias of its own may have taken this count.
                if has_one_origin || seen.insert_one(key, xxh3_128(line.2), row.ordinal) {
                    break;
                }
            }
        }
    }
}
