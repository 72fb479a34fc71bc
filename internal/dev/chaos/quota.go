package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

// quotaOwner protects a new file in each round, first with a quota of 0 and then with none. Its user protects nothing else.
type quotaOwner struct {
	*campaign
	site       string
	roundCount int
}

func (o *quotaOwner) runRound(ctx context.Context, random *rand.Rand) error {
	o.roundCount++
	file := client.Target{Name: "limited-" + o.site, Path: fmt.Sprint(o.roundCount, dataSuffix)}
	directory := filepath.Join(o.getDataRoot(), file.Name)
	setQuota := func(size string) func() error {
		return func() error {
			_, err := o.runAdminCommand(ctx, o.site, "quota", "set", sim.GetUser(o.site), size)
			return err
		}
	}
	protect := func() error { return o.runUserCommand(ctx, o.site, "protect", file.String()) }
	// exceedQuota returns nil once the protect has been refused, or has succeeded.
	exceedQuota := func() error {
		return o.recordOperation(newClientEvent(history.ExceedQuota, o.site, file), func(event *history.Event) error {
			err := protect()
			if failure, _ := errors.AsType[commandError](err); failure.exitCode == placementExitCode {
				event.Detail = err.Error()
				return nil
			}
			return err
		})
	}
	retryContext, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	return retrySteps(retryContext,
		setQuota("0"),
		func() error { return os.MkdirAll(directory, 0o755) },
		func() error {
			return os.WriteFile(filepath.Join(directory, file.Path), fmt.Append(nil, file, random.Uint64()), 0o644)
		},
		func() error { return o.runUserCommand(ctx, o.site, "publish", directory, "--name", file.Name) },
		exceedQuota, setQuota("none"), protect)
}
