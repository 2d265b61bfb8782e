# Identical lines of whole seconds count from a hash of their request

Later seconds are now hashed too: see [the loss that this rule left](bugs/whole-second-late-line.md).

**Problem.** A line's identity had its place among identical lines *in its request*. An access log dated to the second has many
identical lines, and a batch ends in the middle of a second. The next batch counted from zero again and looked like a resend: of
6,000 lines (200 a second, of 20 kinds), 3,651 came back. No protocol has request ids, so the request's content must decide.

**What must hold.** That log counts exactly. An unchanged resend counts once. Lines with finer times count once however a resend
is split, also where one falls on a whole second. Where nothing tells, a line is kept.

## Options

All but the last were weighed on paper.

| Option | Why not |
| --- | --- |
| Add the request's hash to every whole-second line | One line in a thousand of a millisecond clock doubles in a re-batched resend, and so does all of a coarse one |
| Hash only the stream's part of the request | A quiet stream that has the same line twice in a second, in two batches, loses one |
| Let the writer remember each stream's clock | What it knows changes between a request and its resend, and with a takeover, so an unchanged resend could count twice |
| Mark fine lines, and let them erase hashed ones when read | Not an equivalence: whether a line shows would depend on which files were merged first |
| **Judge the clock from the request, and hash only a stream's first second** | Chosen. Identity stays plain equality, fixed at the gateway |

Later seconds of a coarse stream began in this request, so they need no hash and survive re-batching. They still get an origin of
their own, 1. With 0 they would swallow a lone line in the next request, which must keep origin 0 because it may be a fine clock's.

## Wrong guesses

- **"First" as the least time.** Apache dates a line by when its request began, so a batch steps back by seconds and shares several
  with the batch before. "First" is now the first time sent, plus the largest step back.
- **One dense whole second as proof of a coarse clock** in a stream that also has finer times. A stack trace in one millisecond
  at `.000` looks the same, and would double. It takes two such seconds.

## What is left

A stream's only line in a request that has finer times, or only one instant, cannot be told from a fine clock's chance. Two such
identical lines in one second count once. And two or more lines of a fine clock at `.000`, with no other line of their stream in
the request, are taken for coarse, and count twice if they are resent in another batch.

The hash has 38 bits. It is stored in a column apart from the count, so it costs about 5 bytes for each request in a block, and
nothing where clocks are fine.
