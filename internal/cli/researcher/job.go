package researcher

import (
	"context"
	"fmt"
	"math"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/quantity"
	"github.com/fedstore/fedstore/internal/cli/command"
)

const bytesPerMegabit = 1e6 / 8

// jobFlags are the flags of protect that make it a job.
type jobFlags struct {
	isDetached     bool
	limitMbit      float64
	every          string
	updatedProject string
	command        *cobra.Command
}

func (f *jobFlags) addFlags(protect *cobra.Command) {
	f.command = protect
	flags := protect.Flags()
	flags.BoolVar(&f.isDetached, "detach", false, "return once the job is recorded; the agent runs and resumes it")
	flags.Float64Var(&f.limitMbit, "limit-mbit", 0, "with --detach or --every: send at most this many Mbit/s")
	flags.StringVar(&f.every, "every", "", "protect now and then at this interval, such as 1h; 'off' ends the schedule")
	flags.StringVar(&f.updatedProject, "update-project", "", "with --every: update this project after each complete run")
}

func (f *jobFlags) isSet(name string) bool { return f.command.Flags().Changed(name) }

// isRequested reports whether the command line has one of the flags.
func (f *jobFlags) isRequested() bool {
	return f.isDetached || f.isSet("every") || f.isSet("limit-mbit") || f.isSet("update-project")
}

func (f *jobFlags) getOptions(protect client.ProtectOptions) (options client.JobOptions, err error) {
	options = client.JobOptions{Region: protect.Region, RetainUntil: protect.RetainUntil, UpdatedProject: f.updatedProject}
	switch {
	case f.isSet("dry-run"):
		return options, errcode.New(errcode.Invalid, "--dry-run cannot be combined with --detach or --every")
	case f.isSet("update-project") && (f.every == "" || f.updatedProject == ""):
		return options, errcode.New(errcode.Invalid, "--update-project needs a project and --every")
	case !f.isDetached && !f.isSet("every"):
		return options, errcode.New(errcode.Invalid, "--limit-mbit needs --detach or --every")
	case f.isSet("limit-mbit") && !(f.limitMbit >= 1 && f.limitMbit <= math.MaxInt32):
		return options, errcode.New(errcode.Invalid, "--limit-mbit is %g; expected 1 to %d", f.limitMbit, math.MaxInt32)
	case f.every == "off" && (f.isSet("limit-mbit") || options != client.JobOptions{}):
		return options, errcode.New(errcode.Invalid, "--every off only ends the schedule, and takes no option of a protect")
	case f.isSet("every") && f.every != "off":
		if options.Interval, err = quantity.ParseDuration(f.every); err != nil {
			return options, errcode.New(errcode.Invalid, "--every: %w", err)
		}
	}
	options.LimitBytesPerSecond = uint64(f.limitMbit * bytesPerMegabit)
	return options, nil
}

// runJobFlags is the body of a protect with flags.
func (c commands) runJobFlags(ctx context.Context, user *client.Client, target client.Target, flags *jobFlags, protect client.ProtectOptions) error {
	options, err := flags.getOptions(protect)
	if err != nil {
		return err
	}
	if flags.every == "off" {
		job, err := user.CancelSchedule(ctx, target)
		return c.printOutcome(err, false, map[string]any{"job_id": job.ID}, fmt.Sprintf("Cancelled job %d", job.ID))
	}
	job, err := user.StartJob(ctx, target, options)
	if err != nil || flags.isDetached {
		return c.printOutcome(err, false, map[string]any{"job_id": job.ID},
			fmt.Sprintf("Started job %d; 'fedstore job wait %[1]d' shows its result", job.ID))
	}
	c.PrintMessage("Job %d protects it every %s, also if this command ends or its first run fails", job.ID, options.Interval)
	return c.waitForJob(ctx, user, watchedJob{id: job.ID, isNew: true})
}

func (c commands) waitForJob(ctx context.Context, user *client.Client, job watchedJob) error {
	return c.watchProtect(client.ProtectOptions{}, job, func(options client.ProtectOptions) (client.ProtectResult, error) {
		return user.WaitForJob(ctx, job.id, options)
	})
}

// newJobCommand is newCommand for the ID of a job.
func (c commands) newJobCommand(usage, summary string, body func(context.Context, *client.Client, uint64) error) *cobra.Command {
	var jobID uint64
	parseID := func(_ *cobra.Command, arguments []string) (err error) {
		if jobID, err = strconv.ParseUint(arguments[0], 10, 64); err != nil {
			return errcode.New(errcode.Invalid, "%q is not a job's ID; 'fedstore job list' shows them", arguments[0])
		}
		return nil
	}
	job := c.newCommand(usage, summary, cobra.MatchAll(cobra.ExactArgs(1), parseID),
		func(ctx context.Context, user *client.Client, _ []string) error { return body(ctx, user, jobID) })
	job.ValidArgsFunction = cobra.NoFileCompletions
	return job
}

func (c commands) addJobCommands(root *cobra.Command) {
	command.GetGroup(root, "job", "List, await and cancel detached and scheduled protects").AddCommand(
		c.newCommand("list", "List your jobs, with their progress and failures", cobra.NoArgs,
			func(ctx context.Context, user *client.Client, _ []string) error {
				jobs, err := user.ListJobs(ctx)
				user.AddAgentOutages(ctx, jobs)
				for i := 0; i < len(jobs) && err == nil; i++ {
					err = c.printJob(user, jobs[i])
				}
				return err
			}),
		c.newJobCommand("wait ID", "Wait for a job, or a schedule's current run, and end as its protect would have",
			func(ctx context.Context, user *client.Client, jobID uint64) error {
				return c.waitForJob(ctx, user, watchedJob{id: jobID})
			}),
		c.newJobCommand("cancel ID", "End a job or a schedule; what it has saved stays",
			func(ctx context.Context, user *client.Client, jobID uint64) error {
				job, err := user.CancelJob(ctx, jobID)
				if err != nil {
					return err
				}
				return c.printJob(user, job)
			}),
	)
}

type jobJSON struct {
	ID              uint64  `json:"id"`
	State           string  `json:"state"`
	Name            string  `json:"name"`
	Path            string  `json:"path"`
	PathHex         string  `json:"path_hex,omitempty"`
	Creator         string  `json:"creator"`
	Agent           string  `json:"agent"`
	DoneBytes       uint64  `json:"done_bytes"`
	TotalBytes      uint64  `json:"total_bytes"`
	FailedCount     uint64  `json:"failed_count"`
	Message         string  `json:"message,omitempty"`
	IntervalSeconds float64 `json:"interval_seconds,omitempty"`
	LimitMbit       float64 `json:"limit_mbit,omitempty"`
	UpdateProject   string  `json:"update_project,omitempty"`
	Created         string  `json:"created"`
	LastSuccess     string  `json:"last_success,omitempty"`
	NextRun         string  `json:"next_run,omitempty"`
}

func (c commands) printJob(user *client.Client, job client.Job) error {
	value := jobJSON{
		ID: job.ID, State: job.State, Name: job.Target.Name, Path: job.Target.Path, PathHex: command.GetPathHex(job.Target.Path),
		Creator: job.Creator, Agent: job.Agent, DoneBytes: job.Result.SentBytes, TotalBytes: job.Result.PlannedBytes, FailedCount: job.Result.FailedCount,
		Message: job.Message, IntervalSeconds: job.Interval.Seconds(), LimitMbit: float64(job.LimitBytesPerSecond) / bytesPerMegabit,
		UpdateProject: job.UpdatedProject, Created: command.FormatTime(job.Created), LastSuccess: command.FormatTime(job.LastSuccess),
		NextRun: command.FormatTime(job.NextRun),
	}
	text := fmt.Sprintf("%8d  %-9s  %9s of %9s  %s", job.ID, job.State, humanize.IBytes(value.DoneBytes), humanize.IBytes(value.TotalBytes),
		names.EscapeText(value.Name+":"+value.Path))
	if job.Creator != user.GetUser() {
		text += "  by " + job.Creator
	}
	if job.Interval != 0 && job.LastSuccess.IsZero() {
		text += fmt.Sprintf("  (every %s; no complete run yet)", job.Interval)
	} else if job.Interval != 0 {
		text += fmt.Sprintf("  (every %s; last complete run %s)", job.Interval, humanize.Time(job.LastSuccess))
	}
	if job.Message != "" {
		text += "  " + names.EscapeText(job.Message)
	}
	return c.PrintResult(value, text)
}
