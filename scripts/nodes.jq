# Each node's CPU, in percent of a core, and its most memory, in MiB, for each phase of an incident:
# jq -rRn --arg phases a=0s..9s,b=9s..20s -f scripts/nodes.jq nodes.csv
def percent: (last.cpu - first.cpu) / (last.second - first.second) / 10 | round;

[input | inputs | split(",") | map(tonumber) | {second: .[0], node: .[1], cpu: .[2], memory: .[3]}]
| group_by(.node)
| ["node", .[][0].node],
  ( ($phases | scan("([a-z]+)=([0-9]+)s..([0-9]+)s")) as [$name, $from, $to]
  | map(map(select(.second >= ($from | tonumber) and .second <= ($to | tonumber))))
  | [$name, (.[] | if length > 1 then "\(percent)/\(map(.memory) | max)" else "-" end)]
  )
| @tsv
