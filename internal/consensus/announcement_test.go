package consensus

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestOnlyAnAnnouncementThatAgreesReplacesACall(t *testing.T) {
	type inputs struct {
		*comparison
		actual, expected *pb.RaftHash
	}
	mismatches := []*pb.ReplicaMismatch{{Site: "third"}}
	for name, change := range map[string]func(inputs){
		"equal":             func(inputs) {},
		"other hash":        func(i inputs) { i.actual.Hash++ },
		"receiver lags":     func(i inputs) { i.expected.Index-- },
		"unknown hash":      func(i inputs) { i.actual.Index, i.expected.Index = 0, 0 },
		"overtaken":         func(i inputs) { i.getPeer("peer").agreedIndexes[1] = 10 },
		"last call failed":  func(i inputs) { i.getPeer("peer").hasFailed = true },
		"own mismatch":      func(i inputs) { i.mismatches = mismatches },
		"reported mismatch": func(i inputs) { i.getPeer("peer").reportedMismatches = mismatches },
	} {
		c, first := &comparison{peers: map[string]*peerComparison{}}, &pb.RaftHash{Index: 3, Hash: 4}
		second := inputs{c, &pb.RaftHash{Index: 9, Hash: 7}, &pb.RaftHash{Index: 9, Hash: 7}}
		change(second)
		c.recordAnnouncement("peer", []*pb.RaftHash{first, second.actual}, []*pb.RaftHash{first, second.expected})
		assert.Equal(t, name == "equal", !c.getPeer("peer").announcementTime.IsZero(), name)
		assert.Equal(t, name == "equal", c.getPeer("peer").agreedIndexes[0] == first.Index, name)
	}
}
