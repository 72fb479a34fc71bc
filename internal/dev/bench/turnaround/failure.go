package turnaround

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

const (
	// failureFraction is the part of the dataset that crosses the link before the failure.
	failureFraction = 0.4
	trafficInterval = 50 * time.Millisecond
)

// Failure is the loss of a site in mid-transfer. It counts as one of the job's two lost sites.
// The zero value is no failure.
type Failure struct {
	// Phase is protect, fetch or restore. Role is holder, leader or origin.
	Phase, Role string
	// Silent suspends the site, so that its connections stay open, instead of killing it.
	Silent bool
}

var failureNames = []string{"protect:holder", "protect:leader", "fetch:leader", "fetch:origin", "restore:holder", "restore:leader"}

// ParseFailure parses PHASE:ROLE, or "" for no failure.
func ParseFailure(text string) (Failure, error) {
	if text != "" && !slices.Contains(failureNames, text) {
		return Failure{}, errcode.New(errcode.Invalid, "unknown failure %q; expected one of %v", text, failureNames)
	}
	phase, role, _ := strings.Cut(text, ":")
	return Failure{Phase: phase, Role: role}, nil
}

// getLeadingVoter returns the voter that leads the most groups, apart from origin and collaborator.
func (j *Job) getLeadingVoter(ctx context.Context) (string, error) {
	health, err := j.Federation.GetHealth(ctx, j.collaborator)
	if err != nil {
		return "", err
	}
	voters := slices.DeleteFunc(health.Voters, func(site string) bool { return site == j.origin || site == j.collaborator })
	if len(voters) == 0 {
		return "", fmt.Errorf("no site besides %s and %s is a voter", j.origin, j.collaborator)
	}
	return slices.MaxFunc(voters, func(a, b string) int { return health.Leaders[a] - health.Leaders[b] }), nil
}

// injectFailure waits until the phase that began at before is under way, and fails a site. It
// returns an error if ctx ends first.
func (j *Job) injectFailure(ctx context.Context, before sim.Status) error {
	for {
		if timing.Sleep(ctx, trafficInterval) != nil {
			return fmt.Errorf("phase %s ended before the failure was injected; use a larger or incompressible dataset", j.Failure.Phase)
		}
		status, err := j.Federation.GetStatus()
		if err != nil {
			return err
		}
		traffic := map[string]uint64{}
		var partners []string
		for index, site := range status.Sites {
			traffic[site.Name] = site.SentBytes + site.ReceivedBytes - before.Sites[index].SentBytes - before.Sites[index].ReceivedBytes
			if site.Name != j.origin && site.Name != j.collaborator {
				partners = append(partners, site.Name)
			}
		}
		if float64(max(traffic[j.origin], traffic[j.collaborator])) < failureFraction*float64(j.result.TotalBytes) {
			continue
		}
		// The failure must not be abandoned halfway because the phase has ended.
		ctx := context.WithoutCancel(ctx)
		site := j.origin
		switch j.Failure.Role {
		case "holder":
			site = slices.MaxFunc(partners, func(a, b string) int { return cmp.Compare(traffic[a], traffic[b]) })
		case "leader":
			if site, err = j.getLeadingVoter(ctx); err != nil {
				return err
			}
		}
		return j.failSite(ctx, site)
	}
}

func (j *Job) failSite(ctx context.Context, site string) error {
	if site != j.origin {
		j.secondLostSite = site
	}
	if j.Load != nil {
		j.Load.ExcludeSites(site)
	}
	if j.Failure.Silent {
		j.ReportEvent(fmt.Sprintf("suspended %s (%s) in mid-transfer", site, j.Failure.Role))
		return j.Federation.PauseTarget(ctx, site)
	}
	j.ReportEvent(fmt.Sprintf("killed %s (%s) in mid-transfer", site, j.Failure.Role))
	return j.Federation.KillTarget(ctx, site)
}
