package chaos

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

const (
	digestInterval = 5 * time.Second
	maxPanicSize   = 1000
)

var panicPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: ).*`)

func (c *campaign) getLogPaths() []string {
	paths, _ := filepath.Glob(filepath.Join(c.federation.Directory, "logs", "*.log"))
	return paths
}

func (c *campaign) readLog(process string) []byte {
	log, _ := os.ReadFile(filepath.Join(c.federation.Directory, "logs", process+".log"))
	return log
}

// recordExit records an unexpected end of process, with the end of its log.
func (c *campaign) recordExit(site, process string) {
	log := c.readLog(process)
	c.recorder.Record(history.Event{Kind: history.Crash, Start: c.recorder.GetTime(), Site: site, Name: process, Error: string(log[max(0, len(log)-300):])})
}

func (c *campaign) findStoppedProcesses() map[string][]string {
	status, _ := c.federation.GetStatus()
	processes := map[string][]string{}
	for _, site := range status.Sites {
		fault, _ := c.damage.getLastingFault(site.Name)
		for _, process := range site.Processes {
			if process.PID == 0 && !site.Destroyed && process.Name != fault.deadProcess {
				processes[site.Name] = append(processes[site.Name], process.Name)
			}
		}
	}
	return processes
}

// observeProcesses records and restarts every process that has ended while no fault held its site.
func (c *campaign) observeProcesses(ctx context.Context) {
	crashedProcesses := map[string]bool{}
	for range timing.Repeat(ctx, sampleInterval, timing.FixedDelay) {
		for site := range c.findStoppedProcesses() {
			if lockedSites, unlock := c.lockMatchingSites([]string{site}, 1, c.damage.isRunning); len(lockedSites) > 0 {
				for _, process := range c.findStoppedProcesses()[site] {
					if !crashedProcesses[process] {
						crashedProcesses[process] = true
						c.recordExit(site, process)
					}
					_ = c.federation.StartTarget(ctx, process) // The next pass tries again.
				}
				unlock()
			}
		}
	}
}

// recordPanics finds the crashes that a later fault or restart hid from observeProcesses.
func (c *campaign) recordPanics() {
	for _, path := range c.getLogPaths() {
		log, _ := os.ReadFile(path)
		for _, match := range panicPattern.FindAllIndex(log, -1) {
			message := log[match[0]:min(len(log), match[0]+maxPanicSize)]
			c.recorder.Record(history.Event{Kind: history.Crash, Start: c.recorder.GetTime(), Name: strings.TrimSuffix(filepath.Base(path), ".log"), Error: string(message)})
		}
	}
}

func (c *campaign) getHealth(ctx context.Context, site string) (health sim.Health, err error) {
	output, err := c.runAdminCommand(ctx, site, "status")
	if err != nil {
		return health, err
	}
	return health, json.Unmarshal(output, &health)
}

// recordDigests asks all running sites at once for their replicas' digests, so that many answer at
// equal log positions. It returns an error unless every group is at the same position everywhere.
func (c *campaign) recordDigests(ctx context.Context) error {
	var group errgroup.Group
	var logIndexes sync.Map
	for _, site := range c.damage.selectRunningSites(c.sites) {
		group.Go(func() error {
			start := c.recorder.GetTime()
			var status struct {
				Groups []struct {
					Group        any    `json:"group"`
					AppliedIndex uint64 `json:"applied_index"`
					Digest       string `json:"digest"`
				} `json:"groups"`
			}
			output, err := c.runAdminCommand(ctx, site, "core", "status", "--digest")
			if err != nil {
				return err
			}
			err = json.Unmarshal(output, &status)
			for _, replica := range status.Groups {
				name := fmt.Sprint(replica.Group)
				if replica.Digest != "" {
					c.recorder.Record(history.Event{Kind: history.ReplicaDigest, Start: start, Outcome: history.OK, Site: site, Name: name, LogIndex: replica.AppliedIndex, Hash: replica.Digest})
				}
				if other, _ := logIndexes.LoadOrStore(name, replica.AppliedIndex); other != replica.AppliedIndex {
					err = fmt.Errorf("group %s is at log index %d at %s, and at %d elsewhere", name, replica.AppliedIndex, site, other)
				}
			}
			return err
		})
	}
	return group.Wait()
}

func (c *campaign) observeReplicas(ctx context.Context) {
	for range timing.Repeat(ctx, digestInterval, timing.FixedDelay) {
		_ = c.recordDigests(ctx) // Replicas lag during faults.
	}
}
