package researcher

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/client"
)

func (c commands) newCompactCommand() *cobra.Command {
	return c.newCommand("compact COLLECTION", "Merge small stripes, and delete expired data from the others, now",
		cobra.ExactArgs(1), func(ctx context.Context, user *client.Client, arguments []string) error {
			result, err := user.Compact(ctx, arguments[0])
			value := map[string]any{
				"freed_bytes": result.GetFreedBytes(), "written_bytes": result.WrittenBytes,
				"replaced_stripe_count": result.ReplacedStripeCount, "written_stripe_count": result.WrittenStripeCount,
			}
			text := fmt.Sprintf("Replaced %s with %d, which frees %s", formatCount(result.ReplacedStripeCount, "stripe"),
				result.WrittenStripeCount, humanize.IBytes(result.GetFreedBytes()))
			return c.printOutcome(err, result.ReplacedStripeCount > 0, value, text)
		})
}
