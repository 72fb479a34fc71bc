package researcher

import (
	"io"
	"os"
	"sync/atomic"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"

	"github.com/fedstore/fedstore/client"
)

// progressBar shows a transfer on standard error if that is a terminal, and prints messages
// without disturbing it.
type progressBar struct {
	// messages writes above the bar.
	messages  commands
	container *mpb.Progress
	bar       *mpb.Bar
	detail    atomic.Value
}

func isTerminal(stream io.Writer) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd())) && os.Getenv("TERM") != "dumb"
}

func (c commands) startProgress(label string) *progressBar {
	p := &progressBar{messages: commands{new(*c.Environment)}}
	if !isTerminal(c.Stderr) {
		return p
	}
	p.detail.Store("")
	p.container = mpb.New(mpb.WithOutput(c.Stderr), mpb.WithWidth(30))
	p.messages.Stderr = p.container
	p.bar = p.container.AddBar(0,
		mpb.PrependDecorators(decor.Name(label, decor.WCSyncSpaceR)),
		mpb.AppendDecorators(
			decor.CountersKibiByte("% .1f / % .1f", decor.WCSyncSpace),
			decor.AverageSpeed(decor.SizeB1024(0), "% .1f", decor.WCSyncSpace),
			decor.Any(func(decor.Statistics) string { return p.detail.Load().(string) }, decor.WCSyncSpace),
		))
	return p
}

func (p *progressBar) updateProgress(doneBytes, totalBytes uint64, detail string) {
	if p.bar != nil {
		p.detail.Store(detail)
		p.bar.SetTotal(int64(max(doneBytes, totalBytes)), false)
		p.bar.SetCurrent(int64(doneBytes))
	}
}

func (c commands) printFailure(failure client.FileFailure) {
	c.ReportFailure(failure.Path, failure.Err)
}

func (c commands) printWarning(warning client.FileFailure) {
	c.PrintMessage("fedstore: warning: %q: %v", warning.Path, warning.Err)
}

// removeBar removes the bar.
func (p *progressBar) removeBar() {
	if p.bar != nil {
		p.bar.Abort(true)
		p.container.Wait()
	}
}

// printOutcome prints the result of an operation on many files, unless it failed before it began,
// and returns its error.
func (c commands) printOutcome(operationErr error, hasBegun bool, value any, text string) error {
	if operationErr == nil {
		return c.PrintResult(value, text)
	}
	if hasBegun {
		_ = c.PrintResult(value, text) // The operation's error decides the exit code.
	}
	return operationErr
}

func (c commands) printStoppedAgent(agent string) {
	c.PrintMessage("fedstore: warning: agent %s is stopped, or cannot reach its gateway; waiting up to %v for it", agent, c.Timeout)
}

func (c commands) printLinkWait() {
	c.PrintMessage("Waiting for earlier fetches that use this site's link")
}
