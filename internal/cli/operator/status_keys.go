package operator

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/fedstore/fedstore/internal/base/pb"
)

type keyJSON struct {
	ID              uint64   `json:"id"`
	Epoch           uint64   `json:"epoch"`
	Threshold       uint32   `json:"threshold"`
	LowestThreshold uint32   `json:"lowest_threshold"`
	Holders         []string `json:"holders"`
	StripeCount     uint64   `json:"stripe_count"`
	StoredBytes     uint64   `json:"stored_bytes"`
}

func toKeysJSON(keys []*pb.KeyStatus) []keyJSON {
	result := []keyJSON{}
	for _, key := range keys {
		result = append(result, keyJSON{
			ID: key.KeyId, Epoch: key.Epoch, Threshold: key.Threshold, LowestThreshold: key.LowestThreshold,
			Holders: append([]string{}, key.Holders...), StripeCount: key.StripeCount, StoredBytes: key.StoredBytes,
		})
	}
	return result
}

// formatKeys returns one line for each of keys, of which the last is for new stripes.
func formatKeys(keys []*pb.KeyStatus) string {
	var text strings.Builder
	for i, key := range keys {
		fmt.Fprintf(&text, "                key %d: %s stored, lowest threshold %d, %d shares proved", key.KeyId,
			humanize.IBytes(key.StoredBytes), key.LowestThreshold, len(key.Holders))
		if i == len(keys)-1 {
			text.WriteString(", for new copies")
		}
		text.WriteString("\n")
	}
	return text.String()
}
