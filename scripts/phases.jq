# One line for each phase of a benchmark's figures: jq -r --arg phases a,b -f scripts/phases.jq figures.json
def tenths: (. // 0) * 10 | round / 10;
def row($name; $prefix):
  def of($kind): .[$prefix + $kind];
  [ $name,
    (of("all writes").ack_ms | .p50, .p99, .max), (of("late writes").percent | tenths),
    (of("dashboards") | .ms.p50, .ms.p99, .ms.max, .failed, .wrong | . // 0 | round),
    (of("use") | .cores, .busiest.cores, (.peak_memory_mib // 0) / 1024 | tenths),
    (of("stored") | .puts_per_second, .gets_per_second | . // 0 | round),
    (("generator", "store") as $kind | select(of($kind).is_a_limit) | $kind)
  ] | @tsv;

"phase\tack p50\tp99\tmax\tlate %\tquery\tp99\tmax\tfailed\twrong\tcores\tbusiest\tGiB\tPUT/s\tGET/s\tlimited by",
(($phases | split(",")[] | split("=")[0]) as $phase | row($phase; $phase + ": ")),
row("all"; ""),
(to_entries[] | select(.key | startswith("audit")) | "\(.key): \(.value.found_exactly) of \(.value.expected)"),
([.[] | objects | .wrong_answers[]?] | unique[] | "WRONG ANSWER: \(.)")
