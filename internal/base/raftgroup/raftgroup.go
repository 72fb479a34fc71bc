// Package raftgroup numbers and names the Raft groups of a federation.
package raftgroup

import "fmt"

// ID numbers a Raft group.
type ID = uint32

// The groups that precede the index shards.
const (
	Access     ID = 0
	Durability ID = 1
)

// GetIndexID returns the group of an index shard.
func GetIndexID(shard uint32) ID { return 2 + shard }

// Format returns the name of group: "access", "durability" or "index-N".
func Format(group ID) string {
	switch group {
	case Access:
		return "access"
	case Durability:
		return "durability"
	default:
		return fmt.Sprint("index-", group-GetIndexID(0))
	}
}
