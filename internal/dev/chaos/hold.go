package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

const (
	// maxRaceOffset is about the duration of a protect of one file.
	maxRaceOffset = 400 * time.Millisecond
	holdDuration  = 365 * 24 * time.Hour
)

// runRace starts each operation after a random delay, and waits for all.
func runRace(ctx context.Context, random *rand.Rand, operations ...func() error) error {
	results := make(chan error)
	for _, operation := range operations {
		delay := drawDuration(random, 0, maxRaceOffset)
		go func() {
			sleepFor(ctx, delay)
			results <- operation()
		}()
	}
	var err error
	for range operations {
		err = errors.Join(err, <-results)
	}
	return err
}

// holdOwner saves one file in each round, and lets its release race with a retention, a freeze or an archive.
type holdOwner struct {
	*campaign
	site string
	// roundCount names the files, and its parity selects the kind of hold unless isArchiver is set.
	roundCount int
	isArchiver bool
	// restores has a task for each acknowledged hold.
	restores []restoreTask
}

func (o *holdOwner) runRound(ctx context.Context, random *rand.Rand) error {
	o.roundCount++
	file := client.Target{Name: "held-" + o.site, Path: fmt.Sprint(o.roundCount, dataSuffix)}
	if o.isArchiver {
		file.Name = "archived-" + o.site
	}
	directory, data := filepath.Join(o.getDataRoot(), file.Name), fmt.Append(nil, file, random.Uint64())
	runStep := func(arguments ...string) func() error {
		return func() error { return o.runUserCommand(ctx, o.site, arguments...) }
	}
	protect := runStep("protect", file.String())
	steps := []func() error{
		func() error { return os.MkdirAll(directory, 0o755) },
		func() error { return os.WriteFile(filepath.Join(directory, file.Path), data, 0o644) },
		runStep("publish", directory, "--name", file.Name), protect,
	}
	event, readTarget := newClientEvent(history.Retain, o.site, file), file
	event.Hash = o.contents.addVersion(data)
	hold := runStep("protect", file.String(), "--retain-until", time.Now().Add(holdDuration).Format(time.RFC3339))
	if o.isArchiver {
		event.Kind, hold = history.Archive, func() error {
			ctx, cancel := context.WithTimeout(ctx, writeTimeout) // The wait for the backups counts as progress.
			defer cancel()
			return o.runUserCommand(ctx, o.site, "archive", file.String())
		}
	} else if o.roundCount%2 == 0 {
		project := fmt.Sprintf("frozen-%s-%d", o.site, o.roundCount)
		steps = append(steps, runStep("project", "create", project), runStep("project", "add", project, file.String()))
		event.Kind, hold = history.Freeze, runStep("project", "freeze", project)
		readTarget = client.Target{Name: project, Path: file.Name + "/" + file.Path}
	}
	retryContext, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	if err := retrySteps(retryContext, steps...); err != nil {
		return err
	}

	release := func() error {
		return o.recordOperation(newClientEvent(history.ReleaseHeld, o.site, file), func(*history.Event) error {
			return o.runUserCommand(ctx, o.site, "unprotect", file.String())
		})
	}
	var holdError error
	recordHold := func() error {
		holdError = o.recordOperation(event, func(*history.Event) error { return hold() })
		return holdError
	}
	// A release that comes first makes a freeze fail, until the file is protected again.
	if runRace(ctx, random, release, recordHold) != nil && holdError != nil {
		if err := errors.Join(protect(), recordHold()); holdError != nil {
			return err
		}
	}
	event.Kind = history.RestoreHeld
	o.restores = append(o.restores, restoreTask{event, func(ctx context.Context, event *history.Event) error {
		return o.readDurableFile(ctx, readTarget, client.OpenOptions{}, event)
	}})
	if o.isArchiver {
		// Only the archive then keeps the file, and the campaign reads it from the collection's current tree.
		return errors.Join(os.Remove(filepath.Join(directory, file.Path)), runStep("protect", file.Name+":")(),
			runStep("snapshot", "prune", file.Name, "--keep-last", "1")(), release())
	}
	return release()
}
