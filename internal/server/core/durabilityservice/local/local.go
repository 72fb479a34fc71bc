// Package local is a core's replica as the durability services use it: snapshots of the durability group with its
// site table, proposals, and catching up with the other cores.
package local

import (
	"github.com/fedstore/fedstore/internal/consensus"
)

// Replica adds the reads and proposals of the durability group to a consensus.Node.
type Replica struct {
	*consensus.Node
	admissions      admissionWindows
	stripeProposals stripeProposals
	sharedTable     sharedTable
}
