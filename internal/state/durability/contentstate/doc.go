// Package contentstate is the part of the durability group that decides what stripes hold and how long they live: protect
// sessions, durable copies, blobs, snapshots, holds, regions and compaction.
package contentstate
