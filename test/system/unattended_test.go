package system

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/memnet"
	"github.com/fedstore/fedstore/test/virtual"
)

// unattendedActions are not registered, because each key of actions changes the general plan of every seed.
var unattendedActions = map[string]func(*world) *operation{
	"protect --detach":         buildDetachedProtect,
	"protect --dry-run":        buildProtectDryRun,
	"protect --update-project": buildUpdatingSchedule,
	"archive --older-than":     buildArchiveByAge,
	"agent list":               buildAgentList,
	"project cite":             buildCitation,
}

func TestUnattendedPlans(t *testing.T) { runSeeds(t, "1-1", newUnattendedPlan) }

// newUnattendedPlan has each of unattendedActions once without a fault, and then with one.
func newUnattendedPlan(seed int) plan {
	drawn, random := plan{Focus: "unattended"}, rand.New(rand.NewPCG(uint64(seed), 0))
	names, faultNames := slices.Sorted(maps.Keys(unattendedActions)), slices.Sorted(maps.Keys(faults))
	otherNames := []string{"edit", "edit", "project add", "unprotect"}
	for _, hasFault := range []bool{false, true} {
		for _, index := range random.Perm(len(names)) {
			next := step{Action: names[index], Seed: random.IntN(1 << 20)}
			if hasFault {
				next.Fault = faultNames[random.IntN(len(faultNames))]
			}
			drawn.Steps = append(drawn.Steps, step{Action: otherNames[random.IntN(len(otherNames))], Seed: random.IntN(1 << 20)}, next)
		}
	}
	return drawn
}

func buildDetachedProtect(w *world) *operation {
	collection := w.chooseCollection()
	w.editTreeRandomly(collection)
	return w.detachProtect(w.newProtect(w.getOwner(collection), collection, w.choosePath()))
}

// detachProtect specifies `protect --detach` and `job wait` together as the protect o.
func (w *world) detachProtect(o *operation) *operation {
	o.arguments, o.buildLaterRun = append(o.arguments, "--detach"), nil
	var job struct {
		ID uint64 `json:"job_id"`
	}
	o.submitForm = func(ctx context.Context, setUp func(*memnet.Host)) sim.CommandResult {
		ctx = virtual.WithHostSetup(ctx, setUp)
		if result := w.runRecorded(ctx, o.profile, o.arguments...); result.ExitCode != 0 || result.DecodeJSON(&job) != nil {
			return result
		}
		return w.runRecorded(ctx, o.profile, "job", "wait", fmt.Sprint(job.ID))
	}
	o.finish = func() { w.cancelJobs(o.user) }
	checkProtect := o.checkResult
	o.checkResult = func() {
		type listedJob struct {
			ID    uint64
			State string
		}
		if checkProtect(); job.ID == 0 {
			w.requireThat(o.result.ExitCode != 0, "the detached protect has succeeded without a job ID")
			return
		}
		jobs := queryLines[listedJob](w, o.profile, "job", "list")
		w.requireThat(slices.Contains(jobs, listedJob{job.ID, "succeeded"}) == (o.result.ExitCode == 0),
			"the wait for job %d has exit code %d, but 'job list' prints %v", job.ID, o.result.ExitCode, jobs)
	}
	return o
}

// listDurableVersions returns the versions that had a copy, which is not released, at the last observation.
func (w *world) listDurableVersions() (versions []string) {
	for version, listed := range w.copies {
		if listed.hasKeptCopy() {
			versions = append(versions, fmt.Sprint(version))
		}
	}
	return slices.Sorted(slices.Values(versions))
}

// buildProtectDryRun changes no fact and no copy, and lists exactly the files and link targets without a durable copy.
func buildProtectDryRun(w *world) *operation {
	collection, subtree := w.chooseCollection(), chooseOne(w, "", "", "a", "b")
	w.editTree(collection)
	user, earlierVersions := w.getOwner(collection), w.listDurableVersions()
	o := w.newUserOperation(user, []string{collection}, "protect", collection+":"+subtree, "--dry-run")
	o.apply = func(s state) verdict {
		return max(mayFailIf(!s.isScanned(collection)), min(mayFail, s.requireOwner(user, collection)))
	}
	o.checkResult = func() {
		if o.result.ExitCode != 0 {
			return
		}
		versions, files := w.listDurableVersions(), w.getIndexedTree(w.state, collection)
		w.requireThat(slices.Equal(versions, earlierVersions), "the durable copies are %v after a dry run, expected %v", versions, earlierVersions)
		expected := slices.DeleteFunc(slices.Concat(listLeaves(subtree), files.findClosure(listLeaves(subtree))), func(leaf string) bool {
			return files[leaf] == "" || w.copies[fileVersion{collection, leaf, files[leaf]}].Durable
		})
		expected = slices.Compact(slices.Sorted(slices.Values(expected)))
		result, err := w.RunCommand(w.t.Context(), o.profile, o.arguments...)
		listing, _, _ := strings.Cut(string(result.Stdout), "Would save")
		w.requireThat(err == nil && slices.Equal(slices.Sorted(strings.FieldsSeq(listing)), expected), "the dry run prints %q (%v), expected %q", result.Stdout, err, expected)
	}
	return o
}

// buildUpdatingSchedule specifies the first run of a schedule as a protect and then a `project update --owned-only`.
func buildUpdatingSchedule(w *world) *operation {
	collection := w.chooseCollection()
	user, project := w.getOwner(collection), projects[slices.Index(collections, collection)]
	// The run saves only its own collection, and the update pins only saved versions.
	for _, other := range collections {
		if other != collection && w.getOwner(other) == user {
			w.runOperation(w.newPublish(user, other, "--move", "--confirm-deletions"), "")
			w.runOperation(w.newProtect(user, other, ""), "")
		}
	}
	w.writeLeaf(collection, "a/f2", fmt.Sprint("file", w.allocateID()))
	o := w.newProtect(user, collection, "", "--every", "366d", "--update-project", project)
	applyProtect, applyUpdate := o.apply, w.newProjectUpdate(user, project, "").apply
	o.names = append(o.names, project)
	o.apply = func(s state) verdict {
		result := applyProtect(s)
		if updateResult := applyUpdate(maps.Clone(s)); updateResult == mustFail && o.result.ExitCode != 0 {
			return max(result, mayFail) // The snapshot stays if the update is refused.
		}
		return max(result, applyUpdate(s))
	}
	o.finish = func() { w.cancelJobs(user) }
	return o
}

// buildArchiveByAge archives a file only if it is older than the limit.
func buildArchiveByAge(w *world) *operation {
	const minAge = 24 * time.Hour
	collection, leaf := w.chooseCollection(), chooseOne(w, archivedPaths[:3]...)
	user, age := w.getOwner(collection), chooseOne(w, minAge-time.Hour, minAge+time.Hour)
	w.writeLeaf(collection, leaf, fmt.Sprint("file", w.allocateID()))
	w.recordEvent("  its age is %v", age)
	require.NoError(w.t, os.Chtimes(filepath.Join(w.getRoot(collection), leaf), time.Time{}, time.Now().Add(-age)))
	o := w.newArchive(user, collection, leaf)
	o.arguments = append(o.arguments, "--older-than", minAge.String())
	if age < minAge {
		applyArchive, version := o.apply, fileVersion{collection, leaf, w.trees[collection][leaf]}
		o.apply = func(s state) verdict {
			result := applyArchive(s)
			delete(s, version.getFact(kindArchived))
			delete(s, version.getFact(kindKept))
			return result
		}
	}
	return o
}

// buildAgentList first requires that the listing shows a stopped agent, and then the same one running.
func buildAgentList(w *world) *operation {
	user := chooseOne(w, owners...)
	o, agent := w.newUserOperation(user, slices.Clone(collections), "agent", "list"), getSite(user)+"-agent"
	o.apply = func(s state) verdict { return s.requireActive(user) }
	waitForState := func(expected string) {
		w.waitUntil(func() error {
			if agents := queryLines[struct{ State string }](w, w.GetAdminProfile(o.site), "agent", "list"); len(agents) != 1 || agents[0].State != expected {
				return fmt.Errorf("'agent list' at %s prints %v, expected one agent that is %s", o.site, agents, expected)
			}
			return nil
		})
	}
	w.killTarget(agent)
	waitForState("stopped")
	w.startTarget(agent)
	waitForState("running")
	return o
}

// buildCitation succeeds exactly for a tag that exists, and names the hash of that tag's manifest.
func buildCitation(w *world) *operation {
	project, tag := chooseOne(w, projects[:2]...), chooseOne(w, tags...)
	user := w.getOwner(project)
	if w.drawChance(75) {
		w.runOperation(w.newTagWithOption(user, project, tag, true), "")
	}
	o := w.newUserOperation(user, []string{project}, "project", "cite", project, "--tag", tag, "--format", chooseOne(w, "bibtex", "datacite"))
	o.apply = func(s state) verdict {
		return max(s.requireValue(newPathFact(kindTag, project, tag), isSet), s.requireRole(user, project, "reader", "manager"))
	}
	o.buildOpposite = func() *operation { return w.newTagDeletion(user, project, tag) }
	o.checkResult = func() {
		if o.result.ExitCode != 0 || w.hasWithdrawals[project+"@"+tag] {
			return
		}
		manifest, err := w.RunCommand(w.t.Context(), o.profile, "project", "manifest", project, "--tag", tag)
		hash := computeHash(manifest.Stdout)
		w.requireThat(err == nil && strings.Contains(string(o.result.Stdout), hash), "the manifest has the hash %s (%v), but the citation is %s", hash, err, o.result.Stdout)
	}
	return o
}
