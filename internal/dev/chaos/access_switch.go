package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

const citedTag = "v1"

// sharedFile is the only file of a collection. It is protected, and pinned in citedTag of a project.
type sharedFile struct {
	*campaign
	site, collection, project, hash string
}

func (c *campaign) newSharedFile(site, feature string) *sharedFile {
	return &sharedFile{campaign: c, site: site, collection: feature + "-data-" + site, project: feature + "-project-" + site}
}

func (f *sharedFile) createProject(ctx context.Context) error {
	directory, hash, err := f.writeScenarioFile(f.collection)
	if f.hash = hash; err != nil {
		return err
	}
	return f.retryCommands(ctx, f.site, []string{"publish", directory, "--name", f.collection}, []string{"protect", f.collection + ":"},
		[]string{"project", "create", f.project}, []string{"project", "add", f.project, f.collection + ":"},
		[]string{"project", "tag", f.project, citedTag})
}

func (f *sharedFile) getProjectTarget() client.Target {
	return client.Target{Name: f.project, Path: f.collection + "/" + scenarioFileName}
}

// probeFunc tests an access. Its error has the outcome history.Refused only if the access has ended.
type probeFunc func(context.Context, *rand.Rand, *history.Event) error

// newReadProbe reads target as the user of site: with 'cat', with a new client.File, or with one that was resolved
// earlier, so that only the serving nodes can refuse.
func (f *sharedFile) newReadProbe(site string, target client.Target) probeFunc {
	var lastFile atomic.Pointer[client.File]
	return func(ctx context.Context, random *rand.Rand, event *history.Event) (err error) {
		source, file := drawItem(random, sources), lastFile.Load()
		event.Site, event.Source, event.Hash = site, string(source), f.hash
		switch action := random.IntN(4); {
		case action == 0:
			if event.ActualDigest, err = f.readHash(ctx, site, target.String(), "--source", event.Source); err == nil {
				event.ExpectedDigest = f.hash
			}
			return err
		case action == 1 || file == nil:
			if file, err = f.clients[site].OpenFile(ctx, target, client.OpenOptions{Source: source}); err != nil {
				return err
			}
			lastFile.Store(file)
		default:
			event.Source = "resolved earlier"
		}
		return f.readRange(ctx, file, 0, client.ToEnd, event)
	}
}

func (f *sharedFile) newSearchProbe(site string) probeFunc {
	return func(ctx context.Context, _ *rand.Rand, event *history.Event) error {
		event.Site = site
		projects, _, err := f.clients[site].SearchProjects(ctx, f.project)
		if err == nil && !slices.ContainsFunc(projects, func(found client.DescribedProject) bool { return found.Name == f.project }) {
			return commandError{fmt.Errorf("the search does not find %s", f.project), deniedExitCode}
		}
		return err
	}
}

// accessSwitch is an access that one command allows and another denies.
type accessSwitch struct {
	*sharedFile
	// name is that of the events.
	name                      string
	allowCommand, denyCommand []string
	probe                     probeFunc
	// setup ends with the access denied.
	setup pendingSteps
}

func (s *accessSwitch) newProbeTask(random *rand.Rand) restoreTask {
	return restoreTask{history.Event{Kind: history.Probe, Name: s.name}, func(ctx context.Context, event *history.Event) error {
		return s.probe(ctx, random, event)
	}}
}

func (s *accessSwitch) runProbe(ctx context.Context, random *rand.Rand) error {
	if err := s.setup.completeSteps(ctx); err != nil {
		return err
	}
	task := s.newProbeTask(random)
	return s.recordOperation(task.event, func(event *history.Event) error { return task.read(ctx, event) })
}

// setAccess runs the command of kind, which is history.Allow or history.Deny, as the user of site, and tests its effect at once.
func (s *accessSwitch) setAccess(ctx context.Context, random *rand.Rand, site string, kind history.Kind) error {
	if err := s.setup.completeSteps(ctx); err != nil {
		return err
	}
	command := s.allowCommand
	if kind == history.Deny {
		command = s.denyCommand
	}
	err := s.recordOperation(history.Event{Kind: kind, Site: site, Name: s.name}, func(*history.Event) error {
		return s.runUserCommand(ctx, site, command...)
	})
	if probeError := s.runProbe(ctx, random); kind == history.Allow {
		return errors.Join(err, probeError)
	}
	return err
}

// newClient lets the owner and the users of managerSites switch the access concurrently, after the owner's setupCommands.
func (s *accessSwitch) newClient(managerSites []string, setupCommands ...[]string) extendedClient {
	for _, command := range append(setupCommands, s.allowCommand, s.denyCommand) {
		s.setup.steps = append(s.setup.steps, func(ctx context.Context) error { return s.runUserCommand(ctx, s.site, command...) })
	}
	rounds := []roundFunc{s.runProbe}
	for _, site := range append(managerSites, s.site) {
		rounds = append(rounds, func(ctx context.Context, random *rand.Rand) error {
			return s.setAccess(ctx, random, site, drawItem(random, []history.Kind{history.Allow, history.Deny}))
		})
	}
	return extendedClient{
		name: s.name, site: s.site, prepare: s.createProject, meanInterval: 700 * time.Millisecond, rounds: rounds,
		confirmService: func(ctx context.Context, random *rand.Rand) error {
			return errors.Join(s.setAccess(ctx, random, s.site, history.Allow), s.setAccess(ctx, random, s.site, history.Deny))
		},
		listRestores: func() []restoreTask {
			if len(s.setup.steps) > 0 || !s.damage.isRunning(s.site) && s.name == history.GetAccessName(history.GuestPolicyFeature, s.site) {
				return nil
			}
			return []restoreTask{s.newProbeTask(s.newRandom("last probe " + s.name))}
		},
	}
}

// newAccessClients returns a client for each feature that gives access, on names that the user of site owns.
func (c *campaign) newAccessClients(site string) []extendedClient {
	// The leaving site's user is refused for another reason. The manager's client is never of the previous release.
	managerSite := c.sites[mirrorRoleIndex]
	readerSites := shuffleItems(c.newRandom("readers "+site), excludeItems(c.sites, site, managerSite, c.getLeavingSite()))
	newSwitch := func(feature string) *accessSwitch {
		return &accessSwitch{sharedFile: c.newSharedFile(site, feature), name: history.GetAccessName(feature, site)}
	}

	membership, lab, member := newSwitch(history.MembershipFeature), "lab-"+site, sim.GetUser(readerSites[0])
	membership.allowCommand, membership.denyCommand = []string{"group", "add", lab, member}, []string{"group", "remove", lab, member}
	membership.probe = membership.newReadProbe(readerSites[0], membership.getProjectTarget())

	grant, team := newSwitch(history.CollectionGrantFeature), "team-"+site
	grant.allowCommand, grant.denyCommand = []string{"grant", grant.collection, "group:" + team}, []string{"revoke", grant.collection, "group:" + team}
	grant.probe = grant.newReadProbe(readerSites[1], client.Target{Name: grant.collection, Path: scenarioFileName})

	listing := newSwitch(history.ListingFeature)
	listing.allowCommand = []string{"project", "describe", listing.project, "--listed"}
	listing.denyCommand = []string{"project", "describe", listing.project, "--listed=false"}
	listing.probe = listing.newSearchProbe(readerSites[2])

	policy := newSwitch(history.GuestPolicyFeature)
	policy.allowCommand, policy.denyCommand = []string{"guest", "allow", policy.collection}, []string{"guest", "forbid", policy.collection}
	policy.setup.steps = append(policy.setup.steps, func(ctx context.Context) (err error) {
		_, policy.probe, err = policy.createGuest(ctx)
		return err
	})

	return []extendedClient{
		membership.newClient([]string{managerSite}, []string{"group", "create", lab},
			[]string{"group", "add", lab, sim.GetUser(managerSite), "--role", "manager"}, []string{"grant", membership.project, "group:" + lab}),
		grant.newClient(nil, []string{"group", "create", team}, []string{"group", "add", team, sim.GetUser(readerSites[1])}),
		listing.newClient(nil), policy.newClient(nil), c.newGuestClient(site),
	}
}
