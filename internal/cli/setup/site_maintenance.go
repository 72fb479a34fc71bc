package setup

import (
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"
)

// maintenanceFlags are the flags of `site set` that pause and limit background work.
type maintenanceFlags struct {
	paused, resumed                             []string
	pauseDuration                               time.Duration
	localRepairRate, rebalancingRate, scrubRate command.ByteSize
}

// addFlags returns the names of the flags that change a setting.
func (m *maintenanceFlags) addFlags(subcommand *cobra.Command) []string {
	flags := subcommand.Flags()
	flags.StringSliceVar(&m.paused, "pause", nil, "repair, rebalancing or scrub (repeatable); stripes without margin are still repaired")
	command.AddDurationFlag(flags, &m.pauseDuration, "for", 0, "length of the pause, up to 30d")
	subcommand.MarkFlagsRequiredTogether("pause", "for")
	flags.StringSliceVar(&m.resumed, "resume", nil, "end the pause of repair, rebalancing or scrub (repeatable)")
	flags.Var(&m.localRepairRate, "local-repair-rate", "bytes per second that rebuilds inside the site may write; 0 is unlimited")
	flags.Var(&m.rebalancingRate, "rebalancing-rate", "bytes per second that rebalancing may write at the site; 0 is the default of 64MiB")
	flags.Var(&m.scrubRate, "scrub-rate", "bytes per second that a scrub reads from each disk; 0 follows scrub_interval")
	return []string{"pause", "resume", "local-repair-rate", "rebalancing-rate", "scrub-rate"}
}

// getUpdate returns nil if none of the flags is given.
func (m *maintenanceFlags) getUpdate(flags *pflag.FlagSet) (*pb.MaintenanceUpdate, error) {
	update := &pb.MaintenanceUpdate{
		LocalRepairBytesPerSecond: getIfChanged(flags, "local-repair-rate", uint64(m.localRepairRate)),
		RebalancingBytesPerSecond: getIfChanged(flags, "rebalancing-rate", uint64(m.rebalancingRate)),
		ScrubBytesPerSecond:       getIfChanged(flags, "scrub-rate", uint64(m.scrubRate)),
	}
	pauses := map[string]**int64{"repair": &update.RepairPauseNs, "rebalancing": &update.RebalancingPauseNs, "scrub": &update.ScrubPauseNs}
	for _, work := range slices.Concat(m.paused, m.resumed) {
		switch isPaused := slices.Contains(m.paused, work); {
		case pauses[work] == nil:
			return nil, errcode.New(errcode.Invalid, "--pause or --resume is %q; expected repair, rebalancing or scrub", work)
		case isPaused && slices.Contains(m.resumed, work):
			return nil, errcode.New(errcode.Invalid, "--pause and --resume both name %s", work)
		case isPaused:
			*pauses[work] = new(int64(m.pauseDuration))
		default:
			*pauses[work] = new(int64(0))
		}
	}
	if flags.Changed("pause") && len(m.paused) == 0 || flags.Changed("resume") && len(m.resumed) == 0 {
		return nil, errcode.New(errcode.Invalid, "--pause or --resume is empty; expected repair, rebalancing or scrub")
	}
	if proto.Size(update) == 0 {
		return nil, nil
	}
	return update, nil
}

func getIfChanged[T any](flags *pflag.FlagSet, name string, value T) *T {
	if !flags.Changed(name) {
		return nil
	}
	return &value
}
