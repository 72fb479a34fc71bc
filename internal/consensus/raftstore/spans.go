package raftstore

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// newSpanPolicy keeps the keys of group that start with each of bulkKeyBytes in tables of their own. Otherwise every flush
// overlaps all of them, and the compactions of randomly ordered keys also rewrite those that are only appended to.
func newSpanPolicy(group uint32, bulkKeyBytes string) pebble.SpanPolicyFunc {
	var boundaries [][]byte
	for _, first := range []byte(bulkKeyBytes) {
		boundaries = append(boundaries, append(makePrefix(group, kindMachine), first), append(makePrefix(group, kindMachine), first+1))
	}
	return func(startKey []byte) (_ pebble.SpanPolicy, endKey []byte, _ error) {
		if i := slices.IndexFunc(boundaries, func(boundary []byte) bool { return bytes.Compare(boundary, startKey) > 0 }); i >= 0 {
			endKey = boundaries[i]
		}
		return pebble.SpanPolicy{}, endKey, nil
	}
}
