package researcher

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/cli/command"
)

// totalsJSON is part of the line of a directory.
type totalsJSON struct {
	FileCount         uint64 `json:"file_count"`
	TotalBytes        uint64 `json:"total_bytes"`
	DurableFileCount  uint64 `json:"durable_file_count"`
	DurableBytes      uint64 `json:"durable_bytes"`
	ArchivedFileCount uint64 `json:"archived_file_count"`
	ArchivedBytes     uint64 `json:"archived_bytes"`
}

// toTotalsJSON returns nil for nil.
func toTotalsJSON(totals *client.Totals) *totalsJSON {
	if totals == nil {
		return nil
	}
	return &totalsJSON{
		totals.FileCount, totals.TotalBytes, totals.DurableFileCount, totals.DurableBytes, totals.ArchivedFileCount, totals.ArchivedBytes,
	}
}

type diskUsageJSON struct {
	Name    string `json:"name"`
	Path    string `json:"path"`
	PathHex string `json:"path_hex,omitempty"`
	*totalsJSON
	HistoryBytes uint64  `json:"history_bytes"`
	StoredBytes  *uint64 `json:"stored_bytes"`
	StalenessMs  int64   `json:"staleness_ms"`
}

func formatFiles(fileCount, byteCount uint64) string {
	return formatCount(fileCount, "file") + ", " + humanize.IBytes(byteCount)
}

func (c commands) printTotals(ctx context.Context, user *client.Client, target client.Target, options client.TotalsOptions) error {
	totals, staleness, err := user.GetTotals(ctx, target, options)
	if err != nil {
		return err
	}
	text := names.EscapeText(target.String())
	addLine := func(label, value string) { text += fmt.Sprintf("\n  %-13s %s", label+":", value) }
	addLine("total", formatFiles(totals.FileCount, totals.TotalBytes))
	addLine("durable", formatFiles(totals.DurableFileCount, totals.DurableBytes))
	addLine("unprotected", formatFiles(totals.FileCount-totals.DurableFileCount, totals.TotalBytes-totals.DurableBytes))
	if totals.ArchivedFileCount > 0 {
		addLine("archived", formatFiles(totals.ArchivedFileCount, totals.ArchivedBytes))
	}
	if totals.HistoryBytes > 0 {
		addLine("history", humanize.IBytes(totals.HistoryBytes)+" of other versions")
	}
	if totals.StoredBytes != nil && target.Path == "" {
		addLine("stored", humanize.IBytes(*totals.StoredBytes)+" of fragments")
	} else if totals.StoredBytes != nil {
		addLine("stored", "about "+humanize.IBytes(*totals.StoredBytes)+" of the collection's fragments")
	}
	addLine("age", "at most "+staleness.Round(100*time.Millisecond).String())
	return c.PrintResult(diskUsageJSON{
		target.Name, target.Path, command.GetPathHex(target.Path), toTotalsJSON(&totals), totals.HistoryBytes, totals.StoredBytes, staleness.Milliseconds(),
	}, text)
}

func (c commands) newDiskUsageCommand() *cobra.Command {
	options := client.TotalsOptions{StoredBytes: true}
	var tag string
	du := c.newCommand("du [NAME:PATH]", "Count the files and bytes of a subtree, or of each of your collections, and how many are durable",
		cobra.MaximumNArgs(1), func(ctx context.Context, user *client.Client, arguments []string) error {
			if len(arguments) == 1 {
				target, err := client.ParseTarget(arguments[0])
				if err != nil {
					return err
				}
				target.Tag = tag
				return c.printTotals(ctx, user, target, options)
			}
			if tag != "" || !options.At.IsZero() || options.SnapshotID != 0 {
				return errcode.New(errcode.Invalid, "--tag, --at and --snapshot need a NAME:PATH to count")
			}
			collections, _, err := user.ListNames(ctx)
			for i := 0; i < len(collections) && err == nil; i++ {
				err = c.printTotals(ctx, user, client.Target{Name: collections[i].Name}, options)
			}
			return err
		})
	addSnapshotFlags(du, &options.At, &options.SnapshotID)
	return addTagFlag(du, &tag)
}

// addTotals completes the result of a stat of a directory, unless the core is of release 6960906.
func addTotals(ctx context.Context, user *client.Client, target client.Target, directory *client.Entry) error {
	totals, _, err := user.GetTotals(ctx, target, client.TotalsOptions{})
	if err == nil {
		directory.SetTotals(totals)
	} else if errors.Is(err, client.ErrOldCore) {
		return nil
	}
	return err
}
