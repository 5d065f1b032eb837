// Publishes, updates and withdraws datasets in an exchange of 16 dimensions.
//
//   export TOPICRING_URL=... TOPICRING_TOKEN=...
//   export TOPICRING_TOPIC_SPACE=...    # if the exchange was created with one
//   npm install && npm run generate && npm run check && npm start

import { findRelatedDatasets, publishDataset, withdrawDataset } from "./portal.js";

/** @param {string} name @param {string} title @param {number} position */
function createDataset(name, title, position) {
  const vector = [position, 1, ...Array(14).fill(0)]; // A portal embeds the description here.
  return { source: `https://portal.example/${name}`, vector, metadata: { title } };
}

/** @param {{ source: string, vector: number[] }} dataset */
async function showRelated({ source, vector }) {
  const { datasets, partial } = await findRelatedDatasets(source, vector);
  const titles = datasets.map((hit) => hit.metadata.title ?? hit.source).join(", ");
  console.log(`Related: ${titles}${partial ? " (some may be missing)" : ""}`);
}

const seaIce = createDataset("sea-ice", "Sea ice", 0);
const glaciers = createDataset("glaciers", "Glaciers", 0.1);
const tides = createDataset("tides", "Tides", 0.5);
for (const dataset of [seaIce, glaciers, tides]) await publishDataset(dataset);
await showRelated(seaIce);

await publishDataset(createDataset("glaciers", "Glacier lakes", 0.9));
await showRelated(seaIce);

await withdrawDataset(tides.source);
await showRelated(seaIce);
