# Simultaneous fetches request bytes twice, and starve small reads

**Found by** a run of the main job with 2,016 simultaneous owners on 14 machines (a model).

**How it showed.** The sites sent 2.08 times the needed bytes, each held 27,600 connections, and a `cat` of 4 KiB took up to 57 s.

**Cause.** Each process paced its sources, sized its sessions and judged its origin as if it had the site's whole link. On a full link every origin and store
looked slow, so the fetch moved its blocks to other sources and aborted requests whose bytes were in flight.

**Fix.** The site's core [admits fetches](../../decisions/download-admission.md), which divide the link and compare their sources with each other's.

**Test.** `TestFetchesOnAFullLinkKeepTheirOriginAndWaitBeyondTheirTimeout`, and those of `internal/server/core/downloads`.

**Cost.** A fetch of over 512 KiB makes one call to its own site's core, and may wait for earlier ones of its size, without a message. While others
share its link, it leaves a slow origin after 2 s instead of 0.5 s, and a silent store after 1 s.
