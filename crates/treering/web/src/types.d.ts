// The parts of the node's replies that the page reads. Times are in nanoseconds.

export type Labels = Record<string, string>;

export interface Status {
  generation: number;
  time: number;
  floor: number;
  scaling: "Automatic" | { Fixed: number };
  wanted_writers: number;
  coordinator: string | null;
  members: Member[];
  epochs: Epoch[];
}

export interface Member {
  id: string;
  address: string;
  roles: Record<string, boolean>;
  leaving: boolean;
  cordon: "unreachable" | "store" | "slow" | null;
  zone: string | null;
  ignored_flags: string[];
  counters: { databases_owned: number; cold_standbys: number } | null;
}

export interface Epoch {
  id: number;
  start: number | null;
  end: number | null;
  databases: Database[];
}

export interface Database {
  id: string;
  first_key: number;
  last_key: number;
  state: string;
  owner: string | null;
  usage: {
    bytes: number[];
    records: number[];
    unflushed_bytes: number;
    load_bytes_per_second: number;
    compaction_backlog_bytes: number;
    damage?: string[];
  } | null;
}

/** Each answering member's series and their values, by member id. */
export type Usage = Record<string, Record<string, number>>;

export interface Tenants {
  tenants: Record<
    string,
    {
      records_per_second: number[];
      bytes_per_second: number[];
      earlier_bytes_per_second: number;
      active_series: number;
      refusals: Refused[];
    }
  >;
  /** Rates and growth reach back no further. */
  counted_seconds: number;
  unanswered: string[];
}

export interface Queries {
  queries: {
    id: string;
    tenant: string;
    path: string;
    text: string;
    sender: string;
    /** Null while it runs. */
    status: number | null;
    seconds: number;
    seconds_ago: number;
    cpu_seconds: number;
    bytes_fetched: number;
  }[];
  /** Heaviest first. */
  texts: { tenant: string; text: string; cores: number; runs_per_second: number }[];
  unanswered: string[];
}

export interface Refused {
  signal: string;
  reason: string;
  sender: string;
  service: string | null;
  is_of_requests: boolean;
  count: number;
  last_time: number;
  example: string;
}

export interface Stats {
  databases: { epoch: number; range: number }[];
  files_pruned: number;
  files_read: number;
  blocks_pruned: number;
  blocks_read: number;
  records_scanned: number;
  requests: number;
  bytes_fetched: number;
}

/** In seconds. */
export interface Period {
  start: number;
  end: number;
  step: number;
}

export interface Series {
  name: string;
  /** Seconds, and the value then. */
  points: [number, number][];
}

export interface Stream {
  stream: Labels;
  values: [string, string, { structuredMetadata?: Labels; parsed?: Labels }?][];
}

export interface TraceHit {
  traceID: string;
  rootServiceName?: string;
  rootTraceName?: string;
  startTimeUnixNano: string;
  durationMs?: number;
}

export interface Tag {
  key: string;
  value: unknown;
}

/** In Jaeger's form, whose times are in microseconds. */
export interface Trace {
  traceID: string;
  spans: Span[];
  processes: Record<string, { serviceName: string; tags?: Tag[] }>;
}

export interface Span {
  spanID: string;
  operationName: string;
  processID: string;
  startTime: number;
  duration: number;
  references?: { refType: string; spanID: string }[];
  tags?: Tag[];
  logs?: { timestamp: number; fields: Tag[] }[];
}
