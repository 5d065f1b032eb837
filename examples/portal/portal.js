// A data portal's use of an exchange. It runs on the portal's server, which keeps the token.

import { createHash, randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import createClient from "openapi-fetch";

/** @import { components, paths } from "./schema.js" */

const MAX_ATTEMPTS = 4;
const RETRY_DELAY_MS = 1000;
const RETRYABLE_STATUSES = [429, 502, 503, 504];

/** @type {import("openapi-fetch").Client<paths>} */
const client = createClient({
  baseUrl: process.env.TOPICRING_URL,
  redirect: "manual", // fetch would follow a 301 or 302 with a GET, which looks like a success.
});

/** @typedef {Record<string, string>} WriteHeaders */
/** @typedef {{ source: string, headers: WriteHeaders, getId: () => Promise<string | null> }} Write */

/**
 * The writes that a proxy may still deliver. A portal that restarts must keep them in its database.
 * @type {Set<Write>}
 */
const unknownWrites = new Set();

/**
 * Publishes a dataset, or updates it: a new vector gets a new id, so the earlier ones are deleted.
 * It throws if an overlapping update has replaced this one.
 * @param {components["schemas"]["RegisterRequest"]} dataset
 */
export async function publishDataset(dataset) {
  const body = structuredClone(dataset);
  const { source, publisher } = body;
  const { id } = await sendWrite(source, "id", () => computeId(body), (headers) =>
    client.POST("/v1/descriptors", { body, headers }));
  await deleteSource({ source, except: id, publisher: publisher ?? undefined });
  return id;
}

/**
 * @param {string} source
 * @param {string} [publisher] For an administrator token.
 */
export function withdrawDataset(source, publisher) {
  return deleteSource({ source, publisher });
}

/**
 * Returns the nearest other datasets, each once. If `partial`, nearer ones may be missing.
 * @param {string} source
 * @param {number[]} vector
 */
export async function findRelatedDatasets(source, vector, k = 5) {
  const { data, error } = await client.POST("/v1/query", {
    body: { vector, k, distinct: "source", filter: { source: { not_in: [source] } } },
  });
  if (!data) throw new Error(`the query failed: ${JSON.stringify(error)}`);
  return { datasets: data.results, partial: data.partial };
}

/** @param {{ source: string, except?: string, publisher?: string }} query */
async function deleteSource(query) {
  /** @param {string} key */
  async function computeGuardId(key) {
    const prefix = query.except?.slice(0, 64) ?? "";
    const hash = createHash("shake128", { outputLength: 48 - prefix.length / 2 });
    return prefix + hash.update(key.replaceAll("-", ""), "hex").digest("hex");
  }
  // Only the first attempt with a key deletes, so each attempt to finish is a new write.
  for (let attempt = 1; attempt <= MAX_ATTEMPTS; attempt++) {
    const { partial } = await sendWrite(query.source, "partial", computeGuardId, (headers) =>
      client.DELETE("/v1/descriptors", { params: { query }, headers }));
    if (!partial) return;
    await sleep(Math.random() * RETRY_DELAY_MS); // Separates overlapping updates.
  }
  throw new Error(`earlier descriptors of ${query.source} may remain; repeat this later`);
}

/**
 * Retries with one Idempotency-Key, and cancels it after a failure, so that a delayed copy cannot
 * undo a later write.
 * @template T
 * @param {string} source
 * @param {keyof T} field Only a response with this field comes from a peer.
 * @param {(key: string) => Promise<string | null>} getId Returns the id to cancel.
 * @param {(headers: WriteHeaders) => Promise<{ data?: T, error?: unknown, response?: Response }>} send
 */
async function sendWrite(source, field, getId, send) {
  await cancelWrites(source);
  const headers = createHeaders();
  for (let attempt = 1; ; attempt++) {
    const { data, error, response } = await send(headers)
      .catch((cause) => ({ data: undefined, error: String(cause), response: undefined }));
    if (data && data[field] !== undefined) return data;
    if (attempt === MAX_ATTEMPTS || (response && !RETRYABLE_STATUSES.includes(response.status))) {
      unknownWrites.add({ source, headers, getId: () => getId(headers["Idempotency-Key"]) });
      const suffix = await cancelWrites(source).then(() => "", (cause) => `; ${cause.message}`);
      throw new Error(`the write failed: HTTP ${response?.status} ${JSON.stringify(error)}${suffix}`);
    }
    await sleep(RETRY_DELAY_MS);
  }
}

/** @param {string} source */
async function cancelWrites(source) {
  for (const write of [...unknownWrites].filter((each) => each.source === source)) {
    const id = await write.getId();
    if (id !== null) {
      const request = { body: { ids: [id] }, headers: write.headers };
      const result = (await client.POST("/v1/descriptors/cancel", request)).data?.results?.[0];
      if (!result || result.error) throw new Error(`a write of ${source} may still take effect`);
    }
    unknownWrites.delete(write);
  }
}

/**
 * Returns null for a descriptor that no peer accepts.
 * @param {components["schemas"]["RegisterRequest"]} descriptor
 */
async function computeId({ vector, source, publisher }) {
  const body = { descriptors: [{ vector, source, publisher }] };
  const { data, error } = await client.POST("/v1/descriptors/ids", { body, headers: createHeaders() });
  if (data?.results) return data.results[0].id;
  if (/^(row 0: |descriptors\[0\]|publisher must )/.test(error?.error?.message ?? "")) return null;
  throw new Error(`a write of ${source} may still take effect`);
}

function createHeaders() {
  return {
    Authorization: `Bearer ${process.env.TOPICRING_TOKEN}`,
    "Idempotency-Key": Date.now().toString(16).padStart(12, "0") + "7" + randomUUID().slice(15),
  };
}
