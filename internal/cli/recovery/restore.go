package recovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/consensus"
)

// restoreOptions are the flags of `core restore`.
type restoreOptions struct {
	afterIndex     uint64
	ignoredSites   []string
	storeAddresses map[string]string
	allowsDataLoss bool
	isSourceOnly   bool
}

// restoreResult is the output of `core restore`.
type restoreResult struct {
	BackupTime time.Time `json:"backup_time"`
	// Sources has the description of each group's source, by the group's name.
	Sources       map[string]string `json:"sources"`
	MergedChanges []string          `json:"carried_over"`
	// IncompleteProjects lack items, because an index shard is behind the access group, or has pruned them.
	IncompleteProjects []string `json:"incomplete_projects"`
}

func newRestoreCommand(environment *command.Environment) *cobra.Command {
	var options restoreOptions
	subcommand := newOfflineCommand(environment, &cobra.Command{
		Use: "restore FILE --config FILE", Short: "Restart a federation that has lost its majority from a backup", Args: cobra.ExactArgs(1),
		Long: `Run this at one site, whose core is stopped and empty ('core reset'), while all other surviving nodes
run, and start that core. Every other site then stops its core, runs 'core reset' and starts it again.
Until it does, it keeps its own metadata and is ignored. Every node needs this release.

FILE is a backup, or a directory that 'core reset' has moved aside. It selects the history. Each metadata
group gets the latest state of that history in FILE, a reset replica, a running core or a core's newest
backup. Expulsions, revoked credentials, disabled users and transfers are taken from every surviving node.
The restore is refused if it would discard later metadata, if stores have deleted its stripes, or if a
site does not answer.

The federation is then suspended until administrators and owners run 'restore confirm'.`,
	}, func(ctx context.Context, stopped stoppedCore, arguments []string) error {
		result, err := stopped.restoreMetadata(ctx, arguments[0], options)
		if err != nil {
			return err
		}
		return environment.PrintResult(result, result.formatText())
	})
	flags := subcommand.Flags()
	flags.Uint64Var(&options.afterIndex, "after-index", 0, "continue above this log index, which a store's warning names")
	flags.StringSliceVar(&options.ignoredSites, "without-site", nil, "sites that are gone for good and need not answer")
	flags.StringToStringVar(&options.storeAddresses, "store-address", nil,
		"NAME@SITE=HOST:PORT of each store that has moved or been added since the backup")
	flags.BoolVar(&options.allowsDataLoss, "allow-data-loss", false,
		"restore although later metadata is discarded, or stripes are deleted")
	flags.BoolVar(&options.isSourceOnly, "source-only", false, "take every group from FILE, because the later states are damaged")
	return subcommand
}

// restoreMetadata restores the history of the backup or reset replica at path.
func (s stoppedCore) restoreMetadata(ctx context.Context, path string, options restoreOptions) (*restoreResult, error) {
	reports := s.collectSurvivorReports(ctx)
	chosen, err := s.openChosenSource(ctx, path, reports)
	if err := cmp.Or(ctx.Err(), err, requireNoMajority(reports)); err != nil {
		return nil, err
	}
	compareRunningHashes(ctx, reports, chosen)
	s.includeRunningLogs(ctx, reports, chosen)
	for {
		r := &restoration{
			ctx: ctx, core: s, options: options, reports: reports, chosen: chosen,
			selected: selectSources(chosen, listSources(reports)),
			result:   restoreResult{Sources: map[string]string{}, MergedChanges: []string{}, IncompleteProjects: []string{}},
		}
		if options.isSourceOnly {
			r.selected = selectSources(chosen, nil)
		}
		if err := r.checkHistory(s.Trust.GetRegistry()); err != nil {
			return nil, err
		}
		err := consensus.Restore(s.replica, max(options.afterIndex, getUsedIndex(reports)), r)
		// Each further attempt has one source less.
		hasFailed := func(selected *source) bool { return selected != chosen && selected.failure != nil }
		if ctx.Err() != nil || !slices.ContainsFunc(r.selected, hasFailed) {
			return &r.result, err
		}
	}
}

func (r *restoreResult) formatText() string {
	var text strings.Builder
	fmt.Fprintf(&text, "restored the metadata of %s under federation version %d\n", r.BackupTime.Format(time.RFC3339), version.Supported)
	groupsBySource := map[string][]string{}
	for _, group := range slices.Sorted(maps.Keys(r.Sources)) {
		groupsBySource[r.Sources[group]] = append(groupsBySource[r.Sources[group]], group)
	}
	for _, description := range slices.Sorted(maps.Keys(groupsBySource)) {
		fmt.Fprintf(&text, "  from %s: %s\n", names.EscapeText(description), strings.Join(groupsBySource[description], ", "))
	}
	if len(r.IncompleteProjects) > 0 {
		fmt.Fprintf(&text, "projects that lack files, and must be created anew if frozen or tagged: %q\n",
			r.IncompleteProjects)
	}
	fmt.Fprintf(&text, "later changes taken from surviving nodes: %d\n", len(r.MergedChanges))
	for _, change := range r.MergedChanges {
		text.WriteString("  " + names.EscapeText(change) + "\n")
	}
	text.WriteString(`any other later change is lost, including revoked grants and removals from projects
pending releases are cancelled: no copy is deleted until its owner repeats 'unprotect' or 'snapshot prune'
next steps:
  1. start this core; at every other site, run 'fedstore core reset' and start the core
  2. each site's administrator runs 'fedstore restore status' and 'fedstore restore confirm', with --config of its gateway
  3. each owner runs 'fedstore restore status', repeats lost changes, and runs 'fedstore restore confirm' and 'protect'
  4. administrators run 'fedstore stripe approve-release', as 'fedstore status' shows; until then, no earlier stripe is deleted`)
	return text.String()
}
