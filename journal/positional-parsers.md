# Counting by `pattern` and `regexp` without putting lines together

**Problem.** A count by `json` took 235 ns a line, and one by `pattern` 1,420. For JSON and logfmt, storage sorts a block's rows into classes that the parser reads alike, and the pipeline runs once for each.
Other parsers had every line put together from its columns, and then taken apart again. The floor is about 5 ns a line, for one column.

**Chosen.** A template is read as fixed bytes and variables, each of which has only the bytes of its kind.

- For a pattern, each closing text has an earliest and a latest place. A variable matters if it may be part of one, or lie in a wanted capture. `HTTP/1.1" ` has a variable inside it, so fixed occurrences alone would not do.
- For an expression, a variable matters if it may lie in a match: after the leading literal, within the expression's alphabet and greatest length.
- Templates that are equal as far as the parsers read are one class. Without this, stack traces gave nearly every error its own, and a storm gained only 1.3 to 1.5 times. With it, 3 to 4.

A test compares 600 generated parsers on columns and on text. Their literals are made of what variables hold. It fails if a variable inside a closing text is ignored.

One node, 4.7M lines, no kept result. CPU ms, as the median of three asks, in three turns of each version. All answers agreed.

| Count by | Lines | Before | After |
| --- | --- | --- | --- |
| `pattern`, the third word of Java's lines | 676,000 | 480 to 590 | 20 to 30 |
| `regexp`, `^(?P<s>[A-Z])` | 4.7M | 3,900 to 4,310 | 150 to 160 |
| `regexp`, `status=(?P<s>\d+)` | 4.7M | 4,080 to 4,450 | 2,210 to 2,370 |
| `pattern`, an access log's status | 394,000 | 380 to 460 | 280 to 360 |
| The third word again, after the filter `\|= " --- ["` | 676,000 | 2,020 to 2,580 | 1,690 to 2,010 |
| `regexp`, `(?P<s>\d)ms` | 4.7M | 3,780 to 4,050 | 5,040 to 5,140 |

**The last row was a loss.** Every number may start a match, so classes were sought and then given up. Such an expression now takes the plain way, which was not timed again.

**The access log misses its goal,** which was Victoria's CPU, a quarter of ours. Its closing text depends on a variable, so the whole line counts as read, and no two templates are joined. That is the likely cause, and was not isolated.
Following the pattern again for each value of that variable would end it.
A line filter that templates cannot decide still has its lines put together, which probably explains the fifth row.

| Option | Verdict |
| --- | --- |
| Run the pattern's automaton over each variable's alphabet | Any word could end in the first letters of a closing text, and so would matter. Not built |
| Take an unwrapped capture from its column of numbers, as for JSON | A capture may end inside a number. Such rows are told apart by value instead |
