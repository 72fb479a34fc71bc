package protect

import (
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/server/node"
)

// hasVersion4 reports whether every key holder and core knows pb.Extent.label_salt and key tables.
func hasVersion4(runtime *node.Runtime) bool {
	return version.Decode(runtime.Trust.GetRegistry().GetFederationVersion()) >= version.V4
}

// addLabelSalts requires records of format 1, none of which has been sealed.
func (p *payload) addLabelSalts() {
	for i := range p.records {
		p.records[i].extent.LabelSalt = pack.NewLabelSalt()
	}
}

// addLabelSalts requires that no record has been sealed.
func (p *compactedPayload) addLabelSalts() {
	for _, item := range p.items {
		if item.Record == nil {
			item.Extent.LabelSalt = pack.NewLabelSalt()
		}
	}
}
