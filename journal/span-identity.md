# A span's attributes are compared in any order, and stored as sent

**Problem.** A span was a repeat only if its bytes were equal, so one that a sender built again from a hash map counted twice.

| Option | For | Against |
| --- | --- | --- |
| Sort attributes in the gateway | Identity stays equality of bytes, and senders with random orders would share layouts | Every span pays for a sort. Spans that are already stored are not covered, and none comes back as sent. |
| Compare in sorted order where ids and times tie | Covers what is stored, and costs nothing until two spans tie | Random orders still make a layout each |

The second was chosen, on those arguments and without timing the first. It covers the attributes of spans, resources, scopes,
events and links, and maps at any depth. Of a span's copies, the one whose bytes sort first is kept, so the choice does not depend
on which file a copy lies in.
