package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/chaos/check"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

// project shares one publisher's files. Its users are named by their sites.
type project struct {
	*publisher
	name string
	// Managers and members are never revoked. The access of guests changes all the time.
	managers, members, guests []string
}

var sharedPaths = slices.Concat([]string{fixedPath}, workPaths[:sharedWorkPathCount], archivePaths)

func (p *project) getTarget(path string) client.Target {
	return client.Target{Name: p.name, Path: p.collection + "/" + path}
}

func (c *campaign) createProjects(ctx context.Context) error {
	var group errgroup.Group
	for index, site := range c.sites[:collectionCount] {
		others := shuffleItems(c.newRandom("project "+site), excludeItems(c.sites, site))
		created := &project{
			publisher: c.addPublisher(site, "data", fileSizes...),
			name:      "study-" + site, managers: others[:2], members: others[2:8], guests: others[8:],
		}
		if index == 0 {
			created.region = "north"
		}
		c.projects = append(c.projects, created)
		group.Go(func() error { return created.createProject(ctx) })
	}
	for index, site := range c.sites[treeRoleIndex:][:treeOwnerCount] {
		owner := c.newTreeOwner(site)
		c.treeOwners = append(c.treeOwners, owner)
		c.holdOwners = append(c.holdOwners, &holdOwner{campaign: c, site: site, roundCount: index})
		group.Go(func() error { return owner.createProject(ctx) })
	}
	for index, region := range blobRegions {
		owner := c.newBlobOwner(c.sites[blobRoleIndex+index], region)
		c.blobOwners = append(c.blobOwners, owner)
		group.Go(func() error { return owner.createCollection(ctx) })
	}
	c.archiver = &holdOwner{campaign: c, site: c.sites[treeRoleIndex], isArchiver: true}
	c.holdOwners, c.quotaOwner = append(c.holdOwners, c.archiver), &quotaOwner{campaign: c, site: c.sites[bulkRoleIndex]}
	// One round of each precedes the faults, so that an archive suffers all of them.
	if !c.isUpgrading() {
		group.Go(func() error { return c.archiveAndExceedQuota(ctx) })
	}
	return group.Wait()
}

// archiveAndExceedQuota completes one round of the archiver and of the quotaOwner.
func (c *campaign) archiveAndExceedQuota(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	var group errgroup.Group
	group.Go(func() error {
		for random, count := c.newRandom("first archive"), len(c.archiver.restores); len(c.archiver.restores) == count; {
			if err := c.archiver.runRound(ctx, random); ctx.Err() != nil {
				return errors.Join(err, ctx.Err())
			}
		}
		return nil
	})
	group.Go(func() error {
		random := c.newRandom("first quota")
		return sim.RetryUntilSuccess(ctx, func() error { return c.quotaOwner.runRound(ctx, random) })
	})
	return group.Wait()
}

func (p *project) createProject(ctx context.Context) error {
	for _, path := range slices.Concat([]string{fixedPath}, workPaths, archivePaths) {
		if err := p.editFile(path, false); err != nil {
			return err
		}
	}
	steps := []func() error{
		func() error { return p.publishDirectory(ctx) },
		func() error { return p.protectFiles(ctx, "") },
		func() error { return p.createEmptyProject(ctx, p.name) },
	}
	for _, path := range sharedPaths {
		steps = append(steps, func() error { return p.addItem(ctx, path) })
	}
	for _, site := range slices.Concat(p.managers, p.members, p.guests) {
		steps = append(steps, func() error { return p.grantAccess(ctx, p.site, p.name, site) })
	}
	return retrySteps(ctx, steps...)
}

func (p *project) createEmptyProject(ctx context.Context, name string) error {
	_, err := p.clients[p.site].CreateProject(ctx, name)
	return err
}

// addItem requires that the last edit was followed by an acknowledged rescan.
func (p *project) addItem(ctx context.Context, path string) error {
	event := newClientEvent(history.AddItem, p.site, p.getTarget(path))
	event.Hash = p.hashes[path]
	return p.recordOperation(event, func(*history.Event) error {
		_, err := p.clients[p.site].AddFiles(ctx, p.name, []client.Target{{Name: p.collection, Path: path}}, client.ItemOptions{})
		return err
	})
}

func (p *project) removeItem(ctx context.Context, managerSite, path string) error {
	target := p.getTarget(path)
	return p.recordOperation(newClientEvent(history.RemoveItem, managerSite, target), func(*history.Event) error {
		_, err := p.clients[managerSite].RemoveFiles(ctx, p.name, []string{target.Path}, client.ItemOptions{})
		return err
	})
}

func (p *project) grantAccess(ctx context.Context, managerSite, projectName, userSite string) error {
	grant := client.Grant{User: sim.GetUser(userSite), Role: client.RoleReader}
	if p.options.ExtendsFaults {
		grant.Expiry = time.Now().Add(grantLifetime)
	}
	if slices.Contains(p.managers, userSite) {
		grant.Role = client.RoleManager
	}
	return p.recordOperation(history.Event{Kind: history.Grant, Site: managerSite, Name: projectName, User: grant.User}, func(*history.Event) error {
		return p.clients[managerSite].AddGrant(ctx, projectName, grant)
	})
}

func (p *project) revokeAccess(ctx context.Context, managerSite, userSite string) error {
	user := sim.GetUser(userSite)
	return p.recordOperation(history.Event{Kind: history.Revoke, Site: managerSite, Name: p.name, User: user}, func(*history.Event) error {
		if err := p.clients[managerSite].RevokeGrant(ctx, p.name, user); !errors.Is(err, client.ErrNoGrant) {
			return err
		}
		return nil // The revocation has committed, and must fence the grants in flight.
	})
}

// runOwnerRound edits files, rescans, and then changes durable copies and project items.
func (p *project) runOwnerRound(ctx context.Context) error {
	for range 1 + p.random.IntN(3) {
		// The last file stays, so that the directory is never empty.
		path := drawSkewedItem(p.random, workPaths)
		if err := p.editFile(path, path != workPaths[len(workPaths)-1]); err != nil {
			return err
		}
	}
	action, sharedPath, archivePath := p.random.IntN(10), drawSkewedItem(p.random, workPaths[:sharedWorkPathCount]), drawSkewedItem(p.random, archivePaths)
	if err := p.publishDirectory(ctx); err != nil {
		return err
	}
	var err error
	switch {
	case action < 5:
		err = p.protectFiles(ctx, "work")
	case action < 7:
		err = p.releaseFile(ctx, archivePath)
	case action < 9:
		err = p.protectFiles(ctx, archivePath)
	}
	if p.hashes[sharedPath] != "" {
		err = errors.Join(err, p.addItem(ctx, sharedPath))
	}
	return err
}

// runManagerRound changes a guest's access and tests it at once. A revocation is tested with a file
// that was resolved before it, so that only the serving nodes can refuse.
func (p *project) runManagerRound(ctx context.Context, managerSite string, random *rand.Rand) error {
	guest, target, source := drawSkewedItem(random, p.guests), p.getTarget(fixedPath), drawItem(random, sources)
	switch action := random.IntN(10); {
	case action < 5:
		return errors.Join(p.grantAccess(ctx, managerSite, p.name, guest), p.resolveAndReadFile(ctx, guest, target, source))
	case action < 9:
		file, resolveError := p.resolveFile(ctx, guest, target, source)
		err := p.revokeAccess(ctx, managerSite, guest)
		if resolveError == nil {
			return p.readFile(ctx, file, 0, client.ToEnd)
		}
		return err
	default:
		return p.removeItem(ctx, managerSite, drawSkewedItem(random, workPaths[:sharedWorkPathCount]))
	}
}

// runVisibilityRound grants a new project, and measures in the background when its user sees it.
func (p *project) runVisibilityRound(ctx context.Context, random *rand.Rand) error {
	name, site := fmt.Sprintf("notice-%016x", random.Uint64()), drawItem(random, excludeItems(p.sites, p.site, p.getLeavingSite()))
	if err := p.createEmptyProject(ctx, name); err != nil {
		return err
	}
	if err := p.grantAccess(ctx, p.site, name, site); err != nil {
		return err
	}
	event := newClientEvent(history.AwaitGrant, site, client.Target{Name: name})
	event.Start = p.recorder.GetTime()
	p.backgroundTasks.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, check.GrantVisibilityLimit+time.Second)
		defer cancel()
		_ = p.recordOperation(event, func(*history.Event) error {
			return sim.RetryUntilSuccess(ctx, func() error {
				_, projects, err := p.clients[site].ListNames(ctx)
				if err == nil && !slices.ContainsFunc(projects, func(listed client.Project) bool { return listed.Name == name }) {
					return fmt.Errorf("project %q is not listed", name)
				}
				return err
			})
		})
	})
	return nil
}

// listCopies records which archive files have a durable copy, as seen from site.
func (p *project) listCopies(ctx context.Context, site string) error {
	return p.recordOperation(newClientEvent(history.ListCopies, site, client.Target{Name: p.collection}), func(event *history.Event) error {
		entries, err := p.listEntries(ctx, site, p.getTarget("archive"), client.ListOptions{Linearizable: true})
		event.Files = map[string]string{}
		for _, entry := range entries {
			if entry.Unverified {
				entry.Hash = history.UnverifiedCopy
			} else if !entry.Durable {
				entry.Hash = ""
			}
			event.Files[strings.TrimPrefix(entry.Path, p.collection+"/")] = entry.Hash
		}
		return err
	})
}

// hasKeptCopy includes a copy that a running or interrupted protect has yet to verify. It selects the
// copies that must be readable or must not exist, and is no proof of a successful protect.
func hasKeptCopy(entry client.Entry) bool { return entry.Durable || entry.Unverified }
