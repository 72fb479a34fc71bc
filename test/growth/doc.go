// Package growth has benchmarks that generate the state of a long-lived federation on one replica. See docs/performance/growth.md.
package growth
