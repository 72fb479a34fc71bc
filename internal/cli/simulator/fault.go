package simulator

import (
	"context"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

func addFaultCommands(group *cobra.Command) {
	addTargetCommand := func(name, summary string, apply func(*sim.Federation, context.Context, string) error) {
		group.AddCommand(newSimCommand(name+" TARGET", summary, 1, func(ctx context.Context, federation *sim.Federation, arguments []string) error {
			return apply(federation, ctx, arguments[0])
		}))
	}
	addTargetCommand("kill", "Kill a site or a process", (*sim.Federation).KillTarget)
	addTargetCommand("start", "Start a killed site or process", (*sim.Federation).StartTarget)
	addTargetCommand("pause", "Suspend a site or a process", (*sim.Federation).PauseTarget)
	addTargetCommand("resume", "Continue a paused site or process", (*sim.Federation).ResumeTarget)
	addTargetCommand("destroy", "Kill a site or a process and erase its disks", (*sim.Federation).DestroyTarget)

	var cut sim.Partition
	partition := newSimCommand("partition SITE,SITE,...", "Cut sites off from the rest", 1, func(_ context.Context, federation *sim.Federation, arguments []string) error {
		cut.Sites = strings.Split(arguments[0], ",")
		return federation.AddPartition(cut)
	})
	partition.Flags().StringSliceVar(&cut.Others, "from", nil, "cut the links to these sites only")
	partition.Flags().BoolVar(&cut.OneWay, "one-way", false, "cut only what the sites send")
	partition.Flags().BoolVar(&cut.CutsRelays, "cut-relays", false, "also keep the cores from connecting through a third one")

	group.AddCommand(partition,
		newSimCommand("heal", "End every partition", 0, func(_ context.Context, federation *sim.Federation, _ []string) error {
			return federation.HealPartitions()
		}),
		newSimCommand("wipe-disk SITE DISK_ID", "Erase a disk under the running nodes", 2, func(_ context.Context, federation *sim.Federation, arguments []string) error {
			return federation.WipeDisk(arguments[0], arguments[1])
		}),
		newSimCommand("set-link SITE MBIT", "Change the rate of a site's link; 0 is unshaped", 2, func(_ context.Context, federation *sim.Federation, arguments []string) error {
			linkMbit, err := strconv.ParseFloat(arguments[1], 64)
			if err != nil {
				return errcode.New(errcode.Invalid, "link rate %q is not a number of Mbit/s", arguments[1])
			}
			return federation.SetLinkRate(arguments[0], linkMbit)
		}))
}
