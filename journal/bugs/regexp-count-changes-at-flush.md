# A count by an anchored `regexp` changed at a flush

**Found by.** An outside test of 0.6.0.

**How it showed.** With `^exit status (?P<code>\d)$`, the lines `exit status 1` and `exit status 1 (will retry)` counted alike once they were in a file.

**Cause.** Files parse one line for all templates that agree as far as the parser reads. The walk stopped at the greatest length of a match, and so never read what follows, which `$` and `\b` look at.
It showed only if every variable in the match had one character, since the walk counts a variable as one byte and otherwise goes too far.

**Fix.** The walk always reads the atom after a match.

**Test.** `indexes::a_made_up_parser_captures_in_files_what_it_does_in_each_line`, which failed at seed 17.

**Cost.** Templates that differ just after such a match are parsed apart, once each for a block. Not measured.
