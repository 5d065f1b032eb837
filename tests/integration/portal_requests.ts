// The documented requests that the example does not make. Compiled, never run.

import createClient from "openapi-fetch";
import type { paths } from "./schema.js";

const client = createClient<paths>();
const vector = [0.9, 0.7];
const id = "";
const descriptors = [{ vector, source: "s", metadata: { title: "Ice", year: 2015 } }];
const filter = { publisher: "lab", "metadata.year": { gte: 2015 }, "metadata.tag": { in: ["a"] } };

await client.POST("/v1/query", { body: { vector } });
await client.POST("/v1/query", { body: { like: id, filter, after: { distance: 1, id } } });
const any_of = [filter, { "metadata/a/b": { exists: true } }];
await client.POST("/v1/query", { body: { vector, filter: { any_of, source: { words: "sea ice" } } } });
const counts = await client.POST("/v1/facets", { body: { vector, k: 1000, facets: ["publisher"] } });
counts.data?.facets.publisher.map(({ value, count }) => [value, count + 1]);
await client.POST("/v1/descriptors/batch", { params: { query: { topic_space: "portal" } }, body: { descriptors } });
await client.POST("/v1/descriptors/delete", { body: { ids: [id] } });
await client.DELETE("/v1/descriptors/{id}", { params: { path: { id } } });
await client.GET("/v1/descriptors", { params: { query: { source: "s", limit: 10 } } });
const { data } = await client.POST("/v1/query/batch", { body: { queries: [{ vector, k: 1 }] } });
data?.answers.map((answer) => ("error" in answer ? answer.error.code : answer.results[0].source));

// @ts-expect-error: neither vector nor like.
await client.POST("/v1/query", { body: { k: 1 } });
// @ts-expect-error: no source.
await client.DELETE("/v1/descriptors", { params: { query: { except: id } } });
