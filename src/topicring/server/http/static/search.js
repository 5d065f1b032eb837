// The exact top k of the union of several filters, each with tests that only the page can apply.

import { fetchJson } from "./api.js";

export const MAX_K = 1000;
const MAX_PAGE_COUNT = 11;

const compareHits = (left, right) =>
  left.distance - right.distance || (left.id > right.id) - (left.id < right.id);

// Throws the `error` of an ambiguous value if it is certain that no source passes its `filter`.
export async function checkAmbiguities(query, ambiguities) {
  await Promise.all(ambiguities.map(async ({ filter, error }) => {
    const { results, partial } = await fetchJson("v1/query", { ...query, k: 1, filter });
    if (!results.length && !partial) throw error;
  }));
}

export async function fetchAnswer(query, alternatives) {
  if (alternatives.length === 1 && !alternatives[0].tests.length) {
    return fetchJson("v1/query", { ...query, filter: alternatives[0].filter });
  }
  const isText = Boolean(query.text);
  if (isText) { // All pages need one vector, and peers embed a text slightly differently.
    const { vector } = await fetchJson("v1/query", { text: query.text, k: 1 });
    query = { ...query, text: null, vector };
  }
  const pages = [];
  let results = [];

  // Returns the alternative with the hit that its next page follows, if it has one.
  async function fetchPage({ filter, tests, lastHit }) {
    const paging = lastHit ? { k: MAX_K, after: { distance: lastHit.distance, id: lastHit.id } } : {};
    const request = { ...query, filter, distinct: tests.length ? null : query.distinct, ...paging };
    const page = await fetchJson("v1/query", request);
    pages.push(page);
    const hits = page.results.filter((hit) => tests.every((test) => test(hit)));
    results = removeDuplicates([...results, ...hits].sort(compareHits), (hit) => hit[query.distinct ?? "id"])
      .slice(0, query.k);
    return { filter, tests, lastHit: tests.length && !page.partial && page.results[request.k - 1] };
  }

  for (let pageCount = 0; alternatives.length; pageCount++) {
    if (pageCount === MAX_PAGE_COUNT) {
      throw new Error("Too many values would have to be compared as both text and numbers. "
        + "Add a filter, or use “is”.");
    }
    alternatives = (await Promise.all(alternatives.map(fetchPage))).filter(({ lastHit }) =>
      lastHit && (results.length < query.k || compareHits(lastHit, results.at(-1)) < 0));
  }
  return { ...mergePages(pages, results), ...(isText && { vector: query.vector }) };
}

// The queries may have used the same peers and ranges, so the counts are lower bounds.
function mergePages(pages, results) {
  const mergeRanges = (getRanges) => removeDuplicates(pages.flatMap(getRanges), JSON.stringify);
  const counts = ["peers_contacted", "ranges_searched", "rounds"].map((name) =>
    [name, Math.max(...pages.map((page) => page.stats[name]))]);
  return {
    results,
    partial: pages.some((page) => page.partial),
    missing_ranges: mergeRanges((page) => page.missing_ranges),
    stats: {
      ...Object.fromEntries(counts),
      searched_ranges: mergeRanges((page) => page.stats.searched_ranges),
      query_count: pages.length,
    },
  };
}

function removeDuplicates(items, getKey) {
  const keys = new Set();
  return items.filter((item) => !keys.has(getKey(item)) && keys.add(getKey(item)));
}
