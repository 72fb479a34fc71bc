# Transport

All figures are from a shared 32-core VM with a load average of 15 to 60.

## Batching TLS records

**Problem.** `crypto/tls` makes one `write` for each 16 KiB record. A wrapper beneath it collects the
records of one `Write`, and reads ahead by up to 304 KiB while a stream flows.

`BenchmarkBulk`, 2.15 GB over one connection, both ends counted, three alternating runs:

| Variant | GB/s | System CPU-s | Total CPU-s |
|---|---|---|---|
| No batching | 0.89, 0.90, 0.98 | 2.36–2.45 | 4.18–4.56 |
| Batched writes | 0.99, 1.00, 1.07 | 1.40–1.65 | 3.61–3.81 |
| Batched writes and read-ahead | 0.97, 1.01, 1.03 | 1.44–1.47 | 3.67–3.90 |

Batched writes save 16% of the CPU. I expected as much from read-ahead, and it gained nothing here:
TLS already reads as much as its own buffer holds, and the extra copy cancels the saved calls.
Six more alternating runs gave a median of 3.34 CPU-s with it and 3.45 without, with overlapping ranges
and a median system time of 1.31 s against 1.47 s, so it stays.

The bulk client is our own, on `http.ReadResponse`. `http.Transport` cannot open a connection ahead
of a request, and may read a request body after `RoundTrip` has returned, which rules out pooled
buffers. It was [later replaced](tuning-transport.md) by `http.Transport`.

## The relay's copy loop

| Gateway copies with | GB/s | Total CPU-s for 2.15 GB |
|---|---|---|
| A 256 KiB buffer | 1.04, 1.05, 1.08 | 4.42–4.67 |
| `io.Copy`, which splices | 0.98, 1.02, 1.07 | 4.31–4.69 |
| `splice` of the bytes that have arrived | 0.98, 1.04, 1.08 | 4.45–4.79 |

I expected splicing to be clearly cheaper; on loopback it is not. The third variant was chosen for
what an idle connection holds: the first keeps a buffer for each direction, and `io.Copy` keeps a
1 MiB pipe, of which Linux allows an unprivileged user 64 by default. That limit is from the kernel's
documentation and was not measured.

## The first gRPC call took four round trips

`BenchmarkFirstRequest` showed 4.1 round trips for gRPC and 3.1 for bulk. grpc-go waits for the
server's SETTINGS frame, and Go's TLS server sends nothing until it has the client's certificate. The
dialer now hands grpc-go an empty SETTINGS frame of its own, and the real one applies as an update:
3.1 round trips. This shortens every first call to a key holder, an agent or another site's core.

## GOMAXPROCS and GOGC

I guessed that 56 mostly idle processes with 32 processors each waste CPU on spinning and on
collecting small heaps. `bench turnaround --shape mixed --size 384MiB --file-count 10000`, with the
variable set for every process, three alternating runs:

| Setting | Total CPU-s |
|---|---|
| Defaults | 32.3, 28.1, 30.8 |
| `GOMAXPROCS=4` | 29.0, 27.6, 31.0 |
| `GOGC=400` | 29.1, 28.5, 26.7 |

The ranges overlap, and `GOGC=400` multiplies the heap of a core, so the defaults stay. An idle
gateway, store and agent used 0.04%, 0.15% and 0.28% of a core.

## Detecting a silent core

gRPC's keepalive cannot be shorter than 10 s, and a fixed timeout for each attempt would break calls
that rightly block. A call that has waited for a second therefore sends a health check on its own
connection, shared with concurrent calls, and fails over if that takes 2 s. Long polls are exempt, so
idle nodes send no checks.
