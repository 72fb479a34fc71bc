// Package keyspace defines the keys of the durability group, and the transaction that every command writes through.
package keyspace
