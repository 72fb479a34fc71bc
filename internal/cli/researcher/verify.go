package researcher

import (
	"context"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
)

// percentage is the value of --sample.
type percentage float64

func (p *percentage) Set(text string) error {
	value, err := strconv.ParseFloat(strings.TrimSuffix(strings.TrimSpace(text), "%"), 64)
	if err != nil || !(value > 0 && value <= 100) {
		return errcode.New(errcode.Invalid, "%q is not a percentage above 0 and up to 100", text)
	}
	*p = percentage(value)
	return nil
}

func (*percentage) String() string { return "" }
func (*percentage) Type() string   { return "PERCENT" }

func (c commands) newVerifyCommand() *cobra.Command {
	var options client.VerifyOptions
	verify := c.newTargetCommand("verify NAME:PATH", "Read, decrypt and check durable copies, without writing a file", 1,
		func(ctx context.Context, user *client.Client, target client.Target, _ []string) error {
			progress := c.startProgress("verify")
			options.ReportFailure = progress.messages.printFailure
			options.ReportProgress = func(result client.VerifyResult) {
				progress.updateProgress(result.ReadBytes, result.PlannedBytes, formatCount(result.CheckedCount, "file")+" checked")
			}
			result, err := user.Verify(ctx, target, options)
			progress.removeBar()
			value := map[string]any{"checked_count": result.CheckedCount, "checked_bytes": result.CheckedBytes, "failed_count": result.FailedCount}
			text := "Verified the copies of " + formatFiles(result.CheckedCount, result.CheckedBytes)
			return c.printOutcome(err, result.CheckedCount+result.FailedCount > 0, value, text)
		})
	verify.Flags().Var((*percentage)(&options.SamplePercent), "sample", "read only a random share of the files; each one without a copy still fails")
	addSnapshotFlags(verify, &options.At, &options.SnapshotID)
	return addTagFlag(verify, new(string))
}
