//! Which of a row's variables can change what a parser finds by its position among fixed texts.
//!
//! A template is read as a row of atoms, each a fixed byte or a variable. Every value of a variable starts and
//! ends with a letter or digit, and has only the bytes of its kind. A variable matters if it may be part of a
//! text that the parser looks for, or of one that it captures.

use std::ops::Range;

use super::{Templates, variable::Kind};

/// The byte that ends a row's line. Labels beside the line follow it.
pub(super) const LINE_END: u8 = 0xff;

/// What a parser needs of a line.
#[derive(Clone, Debug)]
pub enum Positional {
    /// The line starts with `lead`, and each capture ends before the next occurrence of its closing text.
    Pattern { lead: Vec<u8>, captures: Vec<Capture> },
    /// A match is `lead`, and then at most `most_bytes` of those that are in `alphabet`. Beyond a match, the
    /// parser sees only what comes next: which fixed byte, or a letter or digit, or the line's end.
    Expression {
        is_anchored: bool,
        lead: Vec<u8>,
        alphabet: Box<[bool; 256]>,
        most_bytes: Option<usize>,
    },
}

#[derive(Clone, Debug)]
pub struct Capture {
    pub is_wanted: bool,
    /// If it is empty or absent from the line, the capture takes the rest.
    pub closing: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq)]
enum Atom {
    Byte(u8),
    /// With the position of its piece in the template.
    Variable(usize, Kind),
}

/// One template's line, which is spelt out only as far as it is read.
pub(super) struct Line<'a> {
    templates: &'a Templates,
    pieces: &'a [u32],
    pieces_read: usize,
    atoms: Vec<Atom>,
    /// A bit for each of the first 64 pieces whose variable matters.
    mask: u64,
}

/// What some parsers read of a template.
pub(super) struct Read {
    /// They find the same in any template that starts with so many of its pieces.
    pub pieces: usize,
    /// A bit for each of the first 64 pieces whose variable matters.
    pub mask: u64,
}

impl<'a> Line<'a> {
    pub fn new(templates: &'a Templates) -> Self {
        Self { templates, pieces: &[], pieces_read: 0, atoms: Vec::new(), mask: 0 }
    }

    pub fn read(&mut self, template: usize, parsers: &[Positional]) -> Read {
        self.pieces = self.templates.pieces_of(template);
        self.pieces_read = 0;
        self.atoms.clear();
        self.mask = 0;
        for parser in parsers {
            match parser {
                Positional::Pattern { lead, captures } => self.follow_pattern(lead, captures),
                Positional::Expression { is_anchored, lead, alphabet, most_bytes } => {
                    self.follow_expression(*is_anchored, lead, alphabet, *most_bytes)
                }
            }
        }
        Read { pieces: self.pieces_read, mask: self.mask }
    }

    /// `None` past the line's end.
    #[inline]
    fn atom(&mut self, at: usize) -> Option<Atom> {
        while at >= self.atoms.len() {
            let piece = *self.pieces.get(self.pieces_read)? as usize;
            let text = self.templates.piece_texts.get(piece);
            let end = memchr::memchr(LINE_END, text);
            self.atoms
                .extend(text[..end.unwrap_or(text.len())].iter().map(|&byte| Atom::Byte(byte)));
            match self.templates.kinds[self.templates.piece_columns[piece] as usize] {
                _ if end.is_some() => self.pieces = &[],
                Kind::End | Kind::Cut => {}
                kind => self.atoms.push(Atom::Variable(self.pieces_read, kind)),
            }
            self.pieces_read += 1;
        }
        Some(self.atoms[at])
    }

    fn mark(&mut self, atoms: Range<usize>) {
        for atom in &self.atoms[atoms.start.min(self.atoms.len())..atoms.end.min(self.atoms.len())]
        {
            if let Atom::Variable(piece @ ..64, _) = atom {
                self.mask |= 1 << piece;
            }
        }
    }

    /// The first and the last atom that can hold the last byte of `text`, if its first is in the atom `start`.
    /// A variable may hold any stretch of its bytes.
    fn last_atoms(&mut self, start: usize, text: &[u8]) -> Option<[usize; 2]> {
        // Bit `n` says that the atoms so far may hold the first `n` bytes.
        let mut held = 1u128;
        let mut ends = None;
        for at in start.. {
            let Some(atom) = self.atom(at).filter(|_| held != 0) else { break };
            let mut next = 0;
            let mut rest = held;
            while rest != 0 {
                let count = rest.trailing_zeros() as usize;
                rest &= rest - 1;
                let taken = match atom {
                    Atom::Byte(byte) => usize::from(text[count] == byte),
                    Atom::Variable(_, kind) => {
                        text[count..].iter().take_while(|&&byte| kind.may_hold(byte)).count()
                    }
                };
                next |= ((1 << taken) - 1) << (count + 1);
            }
            if next >> text.len() != 0 {
                ends = Some([ends.map_or(at, |[first, _]: [usize; 2]| first), at]);
            }
            held = next & !(1 << text.len());
        }
        ends
    }

    /// The atoms in which the rest of the line may start, after a text that ends in one of these.
    fn after(&self, [first, last]: [usize; 2]) -> Range<usize> {
        first + usize::from(matches!(self.atoms[first], Atom::Byte(_)))..last + 2
    }

    /// The atoms in which the rest may start, if `lead` may start in the atom `start`.
    fn after_lead(&mut self, start: usize, lead: &[u8]) -> Option<Range<usize>> {
        if lead.is_empty() {
            Some(start..start + 1)
        } else {
            self.last_atoms(start, lead).map(|ends| self.after(ends))
        }
    }

    fn follow_pattern(&mut self, lead: &[u8], captures: &[Capture]) {
        let Some(mut starts) = self.after_lead(0, lead) else { return };
        self.mark(0..starts.end - 1);
        let wanted =
            captures.iter().rposition(|capture| capture.is_wanted).map_or(0, |last| last + 1);
        for Capture { is_wanted, closing } in &captures[..wanted] {
            let mut next = None::<Range<usize>>;
            let mut at = starts.start;
            while self.atom(at).is_some() {
                if !closing.is_empty()
                    && let Some(ends) = self.last_atoms(at, closing)
                {
                    self.mark(at..ends[1] + 1);
                    let after = self.after(ends);
                    next = Some(next.map_or(after.clone(), |next| {
                        next.start.min(after.start)..next.end.max(after.end)
                    }));
                    let is_fixed =
                        self.atoms[at..=ends[1]].iter().all(|atom| matches!(atom, Atom::Byte(_)));
                    if is_fixed && at + 1 >= starts.end {
                        break;
                    }
                }
                at += 1;
            }
            if *is_wanted {
                self.mark(starts.start..at);
            }
            let Some(next) = next else { return };
            starts = next;
        }
    }

    fn follow_expression(
        &mut self,
        is_anchored: bool,
        lead: &[u8],
        alphabet: &[bool; 256],
        most_bytes: Option<usize>,
    ) {
        // No match reaches past this atom, from any start so far.
        let mut reach = 0;
        let mut start = 0;
        while self.atom(start).is_some() {
            if let Some(rest) = self.after_lead(start, lead) {
                self.mark(start..rest.end - 1);
                // Each atom has at least one byte.
                let end =
                    most_bytes.map_or(usize::MAX, |bytes| (rest.end - 1).saturating_add(bytes));
                reach = reach.max(rest.end - 1);
                // The atom after a match is read too, since `$` and `\b` look at it.
                while let Some(atom) = self.atom(reach)
                    && reach < end
                    && match atom {
                        Atom::Byte(byte) => alphabet[usize::from(byte)],
                        Atom::Variable(_, kind) => {
                            (0..0x80).any(|byte| alphabet[usize::from(byte)] && kind.may_hold(byte))
                        }
                    }
                {
                    self.mark(reach..reach + 1);
                    reach += 1;
                }
            }
            if is_anchored {
                break;
            }
            start += 1;
        }
    }
}

impl Positional {
    /// The longest text whose occurrences can be followed.
    const MAX_TEXT_BYTES: usize = 126;

    pub(super) fn can_be_followed(&self) -> bool {
        let (lead, captures) = match self {
            Self::Pattern { lead, captures } => (lead, &captures[..]),
            Self::Expression { lead, .. } => (lead, &[][..]),
        };
        captures
            .iter()
            .map(|capture| &capture.closing)
            .chain([lead])
            .all(|text| text.len() <= Self::MAX_TEXT_BYTES)
    }
}
