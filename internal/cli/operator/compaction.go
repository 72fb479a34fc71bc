package operator

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

type compactionJSON struct {
	PendingStripeCount  uint64   `json:"pending_stripe_count"`
	ReplacedStripeCount uint64   `json:"replaced_stripe_count"`
	OverdueStripeCount  uint64   `json:"overdue_stripe_count"`
	OverdueCollections  []string `json:"overdue_collections"`
	// Truncated states that there are more.
	Truncated bool `json:"truncated"`
}

func toCompactionJSON(status *pb.CompactionStatus) compactionJSON {
	return compactionJSON{
		status.GetPendingStripeCount(), status.GetReplacedStripeCount(), status.GetOverdueStripeCount(),
		append([]string{}, status.GetOverdueCollections()...), status.GetIsTruncated(),
	}
}

func formatCompaction(status *pb.CompactionStatus) string {
	if status.GetPendingStripeCount()+status.GetReplacedStripeCount() == 0 {
		return ""
	}
	qualifier := ""
	if status.IsTruncated {
		qualifier = "at least "
	}
	text := fmt.Sprintf("Compaction:     %s%s may hold expired data, %s backups\n",
		qualifier, english.Plural(int(status.PendingStripeCount), "stripe", "stripes"),
		english.Plural(int(status.ReplacedStripeCount), "replaced one awaits", "replaced ones await"))
	if status.OverdueStripeCount > 0 {
		text += fmt.Sprintf("                %s%s overdue, of %s; see \"Compaction is overdue\" in the runbooks\n",
			qualifier, english.Plural(int(status.OverdueStripeCount), "is", "are"),
			names.EscapeText(strings.Join(status.OverdueCollections, ", ")))
	}
	return text
}
