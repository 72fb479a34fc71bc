package researcher

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/cli/command"
)

// snapshotID is the value of --snapshot.
type snapshotID uint64

func (id *snapshotID) Set(text string) error {
	number, err := strconv.ParseUint(strings.TrimSpace(text), 10, 63)
	if err != nil {
		return errcode.New(errcode.Invalid, "%q is not a snapshot ID, which is a number from snapshot list", text)
	}
	*id = snapshotID(cmp.Or(number, client.OutsideSnapshots))
	return nil
}

func (*snapshotID) String() string { return "" }
func (*snapshotID) Type() string   { return "ID" }

// addSnapshotFlags adds --at and --snapshot, which exclude each other except for snapshot 0.
func addSnapshotFlags(subcommand *cobra.Command, at *time.Time, id *uint64) {
	subcommand.Flags().Var((*command.Time)(at), "at", "use the collection's last snapshot of this time")
	subcommand.Flags().Var((*snapshotID)(id), "snapshot", "use this snapshot of the collection; 0 for the copies outside snapshots")
	subcommand.PreRunE = func(*cobra.Command, []string) error {
		if !at.IsZero() && *id != 0 && *id != client.OutsideSnapshots {
			return errcode.New(errcode.Invalid, "--at and --snapshot both select a snapshot; give one of them")
		}
		return nil
	}
}

// trimCollection accepts COLLECTION: for COLLECTION.
func trimCollection(argument string) string { return strings.TrimSuffix(argument, ":") }

type snapshotJSON struct {
	ID            uint64 `json:"id"`
	Time          string `json:"time"`
	Path          string `json:"path"`
	PathHex       string `json:"path_hex,omitempty"`
	FileCount     uint64 `json:"file_count"`
	TotalBytes    uint64 `json:"total_bytes"`
	Complete      bool   `json:"complete"`
	MissingCount  uint64 `json:"missing_count"`
	UnstableCount uint64 `json:"unstable_count,omitempty"`
	LostCount     uint64 `json:"lost_count,omitempty"`
	RetainUntil   string `json:"retain_until,omitempty"`
	DeleteAfter   string `json:"delete_after,omitempty"`

	LastCopyCount    uint64            `json:"last_copy_count,omitempty"`
	PinnedFileCounts map[string]uint64 `json:"pinned_file_counts,omitempty"`
}

func (c commands) printSnapshots(collection string, snapshots []client.Snapshot) error {
	for _, snapshot := range snapshots {
		value := snapshotJSON{
			// With its fraction of a second, the time selects this snapshot in --at.
			ID: snapshot.ID, Time: snapshot.Time.UTC().Format(time.RFC3339Nano), Path: snapshot.Path, PathHex: command.GetPathHex(snapshot.Path),
			FileCount: snapshot.FileCount, TotalBytes: snapshot.TotalBytes, LostCount: snapshot.LostCount,
			Complete: snapshot.MissingCount+snapshot.UnstableCount == 0, MissingCount: snapshot.MissingCount, UnstableCount: snapshot.UnstableCount,
			RetainUntil: command.FormatTime(snapshot.RetainUntil), DeleteAfter: command.FormatTime(snapshot.DeleteAfter),
		}
		if effect := snapshot.PruneEffect; effect != nil {
			value.LastCopyCount, value.PinnedFileCounts = effect.LastCopyCount, effect.PinnedFileCounts
		}
		text := fmt.Sprintf("%6d  %-30s  %16s  %9s  %s", value.ID, value.Time, formatCount(value.FileCount, "file"),
			humanize.IBytes(value.TotalBytes), names.EscapeText(collection+":"+value.Path))
		if value.MissingCount > 0 {
			text += fmt.Sprintf("  (incomplete: %d missing)", value.MissingCount)
		}
		if value.UnstableCount > 0 {
			text += fmt.Sprintf("  (%d unstable)", value.UnstableCount)
		}
		if value.LostCount > 0 {
			text += fmt.Sprintf("  (%d lost)", value.LostCount)
		}
		if snapshot.RetainUntil.After(time.Now()) {
			text += "  (retained until " + value.RetainUntil + ")"
		}
		if value.DeleteAfter != "" {
			text += "  (pruned; readable until " + value.DeleteAfter + ")"
		}
		if value.LastCopyCount > 0 {
			text += "  (last copy of " + formatCount(value.LastCopyCount, "deleted file") + ")"
		}
		if err := c.PrintResult(value, text); err != nil {
			return err
		}
	}
	return nil
}

func (c commands) newSnapshotListCommand() *cobra.Command {
	var includesPruned bool
	list := c.newCommand("list COLLECTION", "List the snapshots of a collection", cobra.ExactArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			collection := trimCollection(arguments[0])
			snapshots, err := user.ListSnapshots(ctx, collection)
			if err != nil {
				return err
			}
			return c.printSnapshots(collection, slices.DeleteFunc(snapshots, func(snapshot client.Snapshot) bool {
				return !includesPruned && !snapshot.DeleteAfter.IsZero()
			}))
		})
	list.Flags().BoolVar(&includesPruned, "all", false, "include the pruned snapshots that can still be read")
	return list
}

func (c commands) printPruneSummary(pruned []client.Snapshot, options client.PruneOptions) {
	lastCopyCount, pinnedFileCounts := uint64(0), map[string]uint64{}
	for _, snapshot := range pruned {
		if effect := snapshot.PruneEffect; effect != nil {
			lastCopyCount += effect.LastCopyCount
			for project, fileCount := range effect.PinnedFileCounts {
				pinnedFileCounts[project] += fileCount
			}
		}
	}
	summary := "Pruned "
	if options.DryRun {
		summary = "Would prune "
	}
	summary += formatCount(uint64(len(pruned)), "snapshot")
	if lastCopyCount > 0 {
		summary += ", with the last copy of " + formatCount(lastCopyCount, "deleted file")
	}
	c.PrintMessage("%s", summary)
	for _, project := range slices.Sorted(maps.Keys(pinnedFileCounts)) {
		c.PrintMessage("Kept while project %q pins them: %s", project, formatCount(pinnedFileCounts[project], "file version"))
	}
}

func (c commands) newSnapshotPruneCommand() *cobra.Command {
	var options client.PruneOptions
	var isUndo bool
	prune := c.newCommand("prune COLLECTION", "Release the snapshots that no rule keeps, after the retention period", cobra.ExactArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			collection := trimCollection(arguments[0])
			if isUndo {
				kept, err := user.UndoPrunes(ctx, collection)
				if err != nil {
					return err
				}
				c.PrintMessage("Kept %s", formatCount(uint64(len(kept)), "pruned snapshot"))
				return c.printSnapshots(collection, kept)
			}
			pruned, err := user.PruneSnapshots(ctx, collection, options)
			if err != nil {
				return err
			}
			c.printPruneSummary(pruned, options)
			return c.printSnapshots(collection, pruned)
		})
	flags := prune.Flags()
	flags.Uint32Var(&options.KeepLastCount, "keep-last", 0, "keep the last `N` snapshots, and the last N complete ones")
	flags.Uint32Var(&options.KeepDailyCount, "keep-daily", 0, "keep the last snapshot of each of the last `N` days (UTC) that have one, and likewise of complete ones")
	flags.Uint32Var(&options.KeepMonthlyCount, "keep-monthly", 0, "the same for `N` months")
	flags.BoolVar(&options.DryRun, "dry-run", false, "list the snapshots without releasing them")
	flags.BoolVar(&isUndo, "undo", false, "keep the pruned snapshots that have not been deleted yet")
	prune.MarkFlagsOneRequired("keep-last", "keep-daily", "keep-monthly", "undo")
	for _, name := range []string{"keep-last", "keep-daily", "keep-monthly", "dry-run"} {
		prune.MarkFlagsMutuallyExclusive("undo", name)
	}
	return prune
}

func (c commands) newSnapshotDiffCommand() *cobra.Command {
	return c.newCommand("diff COLLECTION ID [ID]", "Compare a snapshot with another, or with the index", cobra.RangeArgs(2, 3),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			var ids [2]snapshotID
			for i, argument := range arguments[1:] {
				if err := ids[i].Set(argument); err != nil {
					return err
				}
			}
			return c.printDifferences(user.DiffSnapshots(ctx, trimCollection(arguments[0]), uint64(ids[0]), uint64(ids[1])))
		})
}

type differenceJSON struct {
	Path    string        `json:"path"`
	PathHex string        `json:"path_hex,omitempty"`
	Change  client.Change `json:"change"`
}

func (c commands) printDifferences(differences iter.Seq2[client.Difference, error]) error {
	for difference, err := range differences {
		if err == nil {
			err = c.PrintResult(differenceJSON{difference.Path, command.GetPathHex(difference.Path), difference.Change},
				fmt.Sprintf("%-7s %s", difference.Change, command.QuotePath(difference.Path)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
