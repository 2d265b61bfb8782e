# `logcli` omits identical lines at the edges of its pages

**Found by** the outside test of lines.

**How it showed.** It printed 6,993 of 7,000.

**Cause.** A limit can cut a group of identical lines. `logcli` asks again from that instant, and skips each line that equals one it has printed.

**Still open.** `known_issue_a_limit_parts_no_identical_lines` shows it. A shorter page looks like the last to other clients, and a longer one breaks the limit. Neither has been built.
