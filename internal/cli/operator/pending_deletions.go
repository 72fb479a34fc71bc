package operator

import (
	"fmt"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

type pendingDeletionsJSON struct {
	FileCount uint64 `json:"file_count"`
	// Truncated states that there are more.
	Truncated     bool     `json:"truncated"`
	FirstDeletion string   `json:"first_deletion,omitempty"`
	Collections   []string `json:"collections"`
}

func toPendingDeletionsJSON(pending *pb.PendingDeletions) pendingDeletionsJSON {
	result := pendingDeletionsJSON{
		FileCount: pending.GetFileCount(), Truncated: pending.GetIsTruncated(),
		Collections: append([]string{}, pending.GetCollections()...),
	}
	if result.FileCount > 0 {
		result.FirstDeletion = time.Unix(0, pending.GetFirstDeletionNs()).UTC().Format(time.RFC3339)
	}
	return result
}

func formatPendingDeletions(encoded *pb.PendingDeletions) string {
	pending, qualifier := toPendingDeletionsJSON(encoded), ""
	if pending.FileCount == 0 {
		return ""
	} else if pending.Truncated {
		qualifier = "over "
	}
	return fmt.Sprintf("Released:       %s%d file versions of %s, which are deleted from %s on\n",
		qualifier, pending.FileCount, names.EscapeText(strings.Join(pending.Collections, ", ")), pending.FirstDeletion)
}
