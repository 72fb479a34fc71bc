package node

import (
	"strconv"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// maxWarningsPerKind bounds a report, such as that of a store whose disks have all failed.
const maxWarningsPerKind = 16

// AddWarnings, called by a role's constructor, adds a source of conditions that need an administrator.
// They appear in the node's metrics and, within seconds, in `status` at every site. list must not block.
func (r *Runtime) AddWarnings(list func() []*pb.Warning) {
	r.warningSources = append(r.warningSources, list)
}

// ListWarnings returns copies of the node's current warnings.
func (r *Runtime) ListWarnings() (warnings []*pb.Warning) {
	countsByKind := map[string]int{}
	for _, list := range r.warningSources {
		for _, warning := range list() {
			if countsByKind[warning.Kind]++; countsByKind[warning.Kind] <= maxWarningsPerKind {
				warnings = append(warnings, &pb.Warning{
					Kind: warning.Kind, Message: string([]rune(warning.Message)), IsCritical: warning.IsCritical,
					Node: r.Principal.GetAddress(),
				})
			}
		}
	}
	return warnings
}

// AddWarnings adds one sample for each kind and severity among warnings. A scrape may pass each kind once.
func (s Samples) AddWarnings(warnings []*pb.Warning) {
	counts := map[[2]string]float64{}
	for _, warning := range warnings {
		counts[[2]string{warning.Kind, strconv.FormatBool(warning.IsCritical)}]++
	}
	for labels, count := range counts {
		s.addWarningCount(labels[0], labels[1], count)
	}
}

func (s Samples) addWarningCount(kind, isCritical string, count float64) {
	s.AddGauge("warning", "Conditions that need an administrator; `fedstore status` describes them.", count,
		"kind", kind, "critical", isCritical)
}
