// A data portal's use of an exchange. It runs on the portal's server, which keeps the token.

import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import createClient from "openapi-fetch";

/** @import { components, paths } from "./schema.js" */

const MAX_ATTEMPTS = 4;
const RETRY_DELAY_MS = 1000;
const RETRYABLE_STATUSES = [429, 502, 503, 504];

/** @type {import("openapi-fetch").Client<paths>} */
const client = createClient({ baseUrl: process.env.TOPICRING_URL });

/**
 * Publishes a dataset, or updates it: a new vector gets a new id, so the earlier ones are deleted.
 * Wait for one update of a dataset before you start the next.
 * @param {components["schemas"]["RegisterRequest"]} body
 */
export async function publishDataset(body) {
  const { id } = await sendWrite((headers) => client.POST("/v1/descriptors", { body, headers }));
  await deleteSource({ source: body.source, except: id });
  return id;
}

/** @param {string} source */
export function withdrawDataset(source) {
  return deleteSource({ source });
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

/** @param {{ source: string, except?: string }} query */
async function deleteSource(query) {
  // One key deletes from one listing, so each attempt to finish is a new write.
  for (let attempt = 1; attempt <= MAX_ATTEMPTS; attempt++) {
    const { partial } = await sendWrite((headers) =>
      client.DELETE("/v1/descriptors", { params: { query }, headers }));
    if (!partial) return;
  }
  throw new Error(`earlier descriptors of ${query.source} may remain; repeat this later`);
}

/**
 * Retries with one Idempotency-Key, a UUIDv7, so that a delayed copy cannot undo a later write.
 * @template T
 * @param {(headers: Record<string, string>) =>
 *   Promise<{ data?: T, error?: unknown, response?: Response }>} send
 */
async function sendWrite(send) {
  const headers = {
    Authorization: `Bearer ${process.env.TOPICRING_TOKEN}`,
    "Idempotency-Key": Date.now().toString(16).padStart(12, "0") + "7" + randomUUID().slice(15),
  };
  for (let attempt = 1; ; attempt++) {
    const { data, error, response } = await send(headers)
      .catch((cause) => ({ data: undefined, error: String(cause), response: undefined }));
    if (data) return data;
    if (attempt === MAX_ATTEMPTS || (response && !RETRYABLE_STATUSES.includes(response.status))) {
      throw new Error(`the write failed: ${JSON.stringify(error)}`);
    }
    await sleep(RETRY_DELAY_MS);
  }
}
