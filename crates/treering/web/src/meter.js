// Turns readings of the members' counters into totals and rates.

/** @import { Usage } from "./types.js" */
import { sum } from "./format.js";

const WINDOW_SECONDS = 60;

export class Meter {
  /** @type {{ seconds: number, usage: Usage }[]} Oldest first. */
  #readings = [];

  /**
   * @param {Usage} usage
   * @param {number} seconds
   */
  record(usage, seconds) {
    this.#readings = this.#readings.filter(
      (reading) => seconds - reading.seconds <= WINDOW_SECONDS,
    );
    this.#readings.push({ seconds, usage });
  }

  get #newest() {
    return this.#readings.at(-1)?.usage ?? {};
  }

  /** The time between its first reading and its last. */
  get seconds() {
    return (this.#readings.at(-1)?.seconds ?? 0) - (this.#readings[0]?.seconds ?? 0);
  }

  /** The members that answered last time. */
  get members() {
    return Object.keys(this.#newest);
  }

  /** @param {string} prefix */
  series(prefix) {
    const all = Object.values(this.#newest).flatMap(Object.keys);
    return [...new Set(all.filter((series) => series.startsWith(prefix)))].sort();
  }

  /**
   * The sum of the series that start with `prefix`.
   * @param {string} prefix
   */
  total(prefix, members = this.members) {
    return sum(members.map((member) => add(this.#newest[member], prefix)));
  }

  /**
   * Their growth in a second, or NaN before the second reading. Each member counts for the time in
   * which it answered. A restarted process is a new member, so no member's counter ever falls.
   * @param {string | RegExp} prefix
   * @param {string[]} [members] By default all, and those that have gone.
   */
  rate(prefix, members = undefined, seconds = WINDOW_SECONDS) {
    const end = this.#readings.at(-1)?.seconds ?? 0;
    const readings = this.#readings.filter((reading) => reading.seconds >= end - seconds);
    let [growth, start] = [0, end];
    for (const member of members ?? new Set(readings.flatMap(({ usage }) => Object.keys(usage)))) {
      const seen = readings.filter(({ usage }) => member in usage);
      if (seen.length < 2) continue;
      growth +=
        add(seen[seen.length - 1].usage[member], prefix) - add(seen[0].usage[member], prefix);
      start = Math.min(start, seen[0].seconds);
    }
    return growth / (end - start);
  }

  /**
   * A histogram's recent quantile, interpolated within its bucket as Prometheus does.
   * @param {string} name
   * @param {number} share
   */
  quantile(name, share) {
    /** @type {Map<number, number>} */
    const buckets = new Map();
    for (const series of this.series(`${name}_bucket`)) {
      const bound = Number(series.match(/le="(.*?)"/)?.[1].replace("Inf", "Infinity"));
      buckets.set(bound, (buckets.get(bound) ?? 0) + this.rate(series));
    }
    const rank = share * (buckets.get(Infinity) ?? 0);
    let [lower, below] = [0, 0];
    for (const [bound, within] of [...buckets].sort(([a], [b]) => a - b)) {
      if (rank > 0 && within >= rank) {
        return bound === Infinity
          ? lower
          : lower + ((bound - lower) * (rank - below)) / (within - below);
      }
      [lower, below] = [bound, within];
    }
    return Number.NaN;
  }
}

/**
 * @param {Record<string, number> | undefined} values
 * @param {string | RegExp} prefix
 */
function add(values, prefix) {
  if (!values) return Number.NaN;
  /** @param {string} series */
  const counts = (series) =>
    typeof prefix === "string" ? series.startsWith(prefix) : prefix.test(series);
  return sum(Object.entries(values).map(([series, value]) => (counts(series) ? value : 0)));
}
