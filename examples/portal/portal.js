// A data portal's use of an exchange. It runs on the portal's server, which keeps the token.

import { createHash, randomUUID } from "node:crypto";
import { readFileSync, readlinkSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import { hostname } from "node:os";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { TLSSocket } from "node:tls";
import createClient from "openapi-fetch";

/** @import { components, paths } from "./schema.js" */

const CONNECTION_ID_HEADER = "topicring-connection";
const NETWORK_ID_HEADER = "topicring-network";
const MAX_ATTEMPTS = 4;
const MAX_DIMENSIONS = 1024; // No exchange accepts a longer vector.
const REQUEST_TIMEOUT_MS = 300_000;
const RETRY_DELAY_MS = 1000;
const RETRYABLE_STATUSES = [429, 502, 503, 504];
// Names the model that made the vectors. The generated type admits only the exchange's own name.
const DECLARATION = { topic_space: /** @type {any} */ (process.env.TOPICRING_TOPIC_SPACE || undefined) };

/** @type {import("openapi-fetch").Client<paths>} */
const client = createClient({ baseUrl: process.env.TOPICRING_URL, fetch: sendRequest });

/** @typedef {Record<string, string>} WriteHeaders */
/** @typedef {{ source: string, cancel: () => Promise<void> }} Write */
/** @typedef {{ source: string, except?: string, publisher?: string }} DeletionQuery */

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
  JSON.stringify(body); // Throws for a BigInt: a write that cannot be sent cannot be cancelled either.
  const { source, publisher } = body;
  const { id } = await sendWrite(source, "id", (key) => cancelRegistration(body, key), (headers) =>
    client.POST("/v1/descriptors", { params: { query: DECLARATION }, body, headers }));
  await deleteSource({ source, except: id, publisher: publisher ?? undefined }).catch((cause) => {
    throw new Error(`${id} was registered, but deleting earlier descriptors failed: ${cause.message}`, { cause });
  });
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

/** @param {DeletionQuery} query */
async function deleteSource(query) {
  const cancel = cancelDeletion.bind(null, query);
  // Only the first attempt with a key deletes, so each attempt to finish is a new write.
  for (let attempt = 1; attempt <= MAX_ATTEMPTS; attempt++) {
    const { partial } = await sendWrite(query.source, "partial", cancel, (headers) =>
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
 * @param {(key: string) => Promise<void>} cancel
 * @param {(headers: WriteHeaders) => Promise<{ data?: T, error?: unknown, response?: Response }>} send
 */
async function sendWrite(source, field, cancel, send) {
  await cancelWrites(source);
  const headers = createHeaders();
  for (let attempt = 1; ; attempt++) {
    const { data, error, response } = await send(headers)
      .catch((cause) => ({ data: undefined, error: String(cause), response: undefined }));
    if (data && data[field] !== undefined) return data;
    if (attempt === MAX_ATTEMPTS || (response && !RETRYABLE_STATUSES.includes(response.status))) {
      // A key from a fast clock cannot be cancelled yet. Without a proxy, it has no other copy.
      const isOnlyCopy = attempt === 1 && response?.headers.has(CONNECTION_ID_HEADER);
      const isRefused = isOnlyCopy && Object(error).error?.code === "clock_skew";
      if (!isRefused) unknownWrites.add({ source, cancel: () => cancel(headers["Idempotency-Key"]) });
      const suffix = await cancelWrites(source).then(() => "", (cause) => `; ${cause.message}`);
      throw new Error(`the write failed: HTTP ${response?.status} ${JSON.stringify(error)}${suffix}`);
    }
    await sleep(RETRY_DELAY_MS);
  }
}

/** @param {string} source */
async function cancelWrites(source) {
  for (const write of [...unknownWrites].filter((unknown) => unknown.source === source)) {
    await write.cancel().catch((cause) => {
      throw new Error(`a write of ${source} may still take effect`, { cause });
    });
    unknownWrites.delete(write);
  }
}

/**
 * @param {components["schemas"]["RegisterRequest"]} descriptor
 * @param {string} key
 */
async function cancelRegistration({ vector, source, publisher }, key) {
  if (vector?.length > MAX_DIMENSIONS) return; // A proxy may refuse the request for its id too.
  const body = { descriptors: [{ vector, source, publisher }] };
  const { data, error } = await client.POST("/v1/descriptors/ids", { body, headers: createHeaders() });
  const isInvalid = /^(row 0: |descriptors\[0\]|publisher must )/.test(error?.error?.message ?? "");
  if (data?.results) await cancelIds([data.results[0].id], key);
  else if (!isInvalid) throw new Error(`the request for the id failed: ${JSON.stringify(error)}`);
}

/**
 * The guard id stops a deletion that has not started. One that has is cancelled for each descriptor.
 * @param {DeletionQuery} query
 * @param {string} key
 */
async function cancelDeletion({ source, except, publisher }, key) {
  const prefix = except?.slice(0, 64) ?? "";
  const hash = createHash("shake128", { outputLength: 48 - prefix.length / 2 });
  if (await cancelIds([prefix + hash.update(key.replaceAll("-", ""), "hex").digest("hex")], key)) return;
  const query = { source, publisher, cursor: "" };
  do {
    const { data, error } = await client.GET("/v1/descriptors", { params: { query } });
    if (!data?.descriptors) throw new Error(`the listing failed: ${JSON.stringify(error)}`);
    await cancelIds(data.descriptors.map(({ id }) => id), key);
    query.cursor = data.next_cursor ?? "";
  } while (query.cursor);
}

/**
 * Returns whether the write with `key` has changed none of `ids`.
 * @param {string[]} ids
 * @param {string} key
 */
async function cancelIds(ids, key) {
  const headers = { ...createHeaders(), "Idempotency-Key": key }; // Its own token may have expired.
  const { data, error } = await client.POST("/v1/descriptors/cancel", { body: { ids }, headers });
  if (data?.results?.length !== ids.length || data.results.some((result) => result.error)) {
    throw new Error(`the cancellation failed: ${JSON.stringify(error ?? data)}`);
  }
  return data.results.every((result) => result.prevented);
}

function createHeaders() {
  return {
    Authorization: `Bearer ${process.env.TOPICRING_TOKEN}`,
    "Idempotency-Key": Date.now().toString(16).padStart(12, "0") + "7" + randomUUID().slice(15),
  };
}

/**
 * Returns the id that a peer gives this connection, unless a proxy is in between.
 * @param {import("node:net").Socket} socket
 */
function computeConnectionId(socket) {
  const ends = [socket.localAddress, socket.localPort, socket.remoteAddress, socket.remotePort].join(" ");
  const binding = socket instanceof TLSSocket && (socket.isSessionReused() ? socket.getPeerFinished() : socket.getFinished());
  return createHash("sha256").update(binding || ends).digest("hex");
}

/** Over plain HTTP, a proxy in another network namespace can have this socket's addresses. */
function computeNetworkId() {
  let name;
  try {
    name = `${readFileSync("/proc/sys/kernel/random/boot_id", "utf8").trim()} ${readlinkSync("/proc/self/ns/net")}`;
  } catch {
    name = hostname();
  }
  return createHash("sha256").update(name).digest("hex");
}

/**
 * Replaces fetch, which hides the socket. The response keeps the connection id only if it is this socket's.
 * It follows no redirect: the GET after a 301 or 302 would look like a successful write.
 * @param {Request} request
 */
async function sendRequest(request) {
  const { url, method } = request;
  const headers = Object.fromEntries(request.headers);
  const options = { method, headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) };
  const body = await request.text();
  /** @type {http.IncomingMessage} */
  const message = await new Promise((resolve, reject) =>
    (url.startsWith("https:") ? https : http).request(url, options, resolve).on("error", reject).end(body));
  const networkId = message.headers[NETWORK_ID_HEADER];
  if (message.headers[CONNECTION_ID_HEADER] !== computeConnectionId(message.socket)
      || (networkId && networkId !== computeNetworkId())) {
    delete message.headers[CONNECTION_ID_HEADER];
  }
  return new Response((await text(message)) || null, {
    status: message.statusCode,
    headers: /** @type {Record<string, string>} */ (message.headers),
  });
}
