package model

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/filetree"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// maxTagCount bounds the fetches of each verification.
const maxTagCount = 3

// drawProjectTasks returns up to four commands, which conflict with each other.
func (r *run) drawProjectTasks(round int) []task {
	var tasks []task
	if r.random.IntN(4) > 0 {
		tasks = append(tasks, r.newUpdateTask())
	}
	if r.random.IntN(2) == 0 {
		added := r.drawSubtree(r.source)
		removed := drawItem(r.random, append(r.removedPaths, added))
		if _, exists := r.source[removed]; exists && r.random.IntN(2) == 0 {
			added = removed
		}
		r.addedPaths = append(r.addedPaths, added)
		tasks = append(tasks, r.newAddTask(added))
	}
	tags := slices.Sorted(maps.Keys(r.tagTrees))
	tag, tree := "", r.projectTree
	if len(tags) > 0 && r.random.IntN(3) == 0 {
		tag = drawItem(r.random, tags)
		tree = r.tagTrees[tag]
	}
	if len(tree) > 0 && r.random.IntN(3) > 0 {
		removed := drawItem(r.random, tree.ListPaths())
		r.removedPaths = append(r.removedPaths, removed)
		tasks = append(tasks, r.newRemoveTask(tag, removed))
	}
	if len(tags) < maxTagCount && r.random.IntN(4) > 0 {
		tasks = append(tasks, r.newTagTask(fmt.Sprint("round-", round)))
	} else if len(tags) == maxTagCount && r.random.IntN(2) == 0 {
		tasks = append(tasks, r.newTagDeletionTask(drawItem(r.random, tags)))
	}
	return tasks
}

// newProjectTask retries 'project ARGUMENTS' and records each attempt. If hasOperand is set, exit code 3
// is final, and requires a state in which it returns false.
func (r *run) newProjectTask(
	apply func(projectState) projectState, hasOperand func(projectState) bool, arguments ...string,
) task {
	return func(killDelay time.Duration) error {
		return r.retryCommand(killDelay, append([]string{"project"}, arguments...), func(result attempt) bool {
			isRefused := hasOperand != nil && result.ExitCode == exitNotFound
			step := func(state projectState) (projectState, []string) {
				if !isRefused {
					return apply(state), nil
				} else if hasOperand(state) {
					return state, []string{"the operand exists"}
				}
				return state, nil
			}
			isFinal := result.err == nil || isRefused
			r.history.addOperation(projectOperation{attempt: result, step: step, isPending: !isFinal})
			return isFinal
		})
	}
}

func (r *run) newAddTask(added string) task {
	source := r.source
	apply := func(state projectState) projectState { return state.applyAdd(added, source) }
	return r.newProjectTask(apply, nil, "add", project, collection+":"+added)
}

func (r *run) newUpdateTask() task {
	source := r.source
	apply := func(state projectState) projectState { return state.applyUpdate(source) }
	return r.newProjectTask(apply, nil, "update", project)
}

// newRemoveTask withdraws a subtree from tag, or for the tag "" from the project and all its tags.
func (r *run) newRemoveTask(tag, removed string) task {
	apply := func(state projectState) projectState {
		if tag == "" {
			return state.applyRemove(removed)
		} else if _, exists := state.tags[tag]; !exists {
			return state
		}
		return state.applyWithdrawal(tag, removed)
	}
	hasOperand := func(state projectState) bool {
		version, _ := state.getVersion(tag)
		return len(version.items.SelectSubtree(removed)) > 0
	}
	arguments := append([]string{"remove", project, path.Join(collection, removed)}, getTagFlags(tag)...)
	return r.newProjectTask(apply, hasOperand, arguments...)
}

func (r *run) newTagDeletionTask(tag string) task {
	hasOperand := func(state projectState) bool {
		_, exists := state.tags[tag]
		return exists
	}
	apply := func(state projectState) projectState { return state.deleteTag(tag) }
	return r.newProjectTask(apply, hasOperand, "tag", project, tag, "--delete")
}

// newTagTask protects the project after each refusal, since concurrent commands pin unprotected files.
func (r *run) newTagTask(tag string) task {
	step := func(state projectState) (projectState, []string) {
		if _, exists := state.tags[tag]; !exists {
			state = state.setTag(tag, tagState{items: state.items})
		}
		return state, nil
	}
	return func(killDelay time.Duration) error {
		failureCount := 0
		return r.retryCommand(killDelay, []string{"project", "tag", project, tag}, func(result attempt) bool {
			r.history.addOperation(projectOperation{attempt: result, step: step, isPending: result.err != nil})
			if result.err != nil {
				r.logEvent("%s", r.runAttempt(ownerSite, 0, "protect", project+":"))
				failureCount++
			}
			// The tag may exist after a killed attempt, or an unprotect may have released a pinned version.
			return result.err == nil || failureCount == 3
		})
	}
}

// unpinOldVersions leaves the project with no version within releasedPath that the origin lacks.
func (r *run) unpinOldVersions(releasedPath string) {
	require.NoError(r.t, r.newUpdateTask()(0))
	for _, added := range r.addedPaths {
		pinned, wasPinned := r.projectTree[added]
		current, exists := r.source[added]
		if wasPinned && !pinned.Mode.IsDir() && (!exists || current.Mode.IsDir()) && filetree.IsWithin(added, releasedPath) {
			require.NoError(r.t, r.newRemoveTask("", added)(0))
		}
	}
}

func (r *run) protectProject() error {
	return r.retryCommand(0, []string{"protect", project + ":"}, isSuccess)
}

func getTagFlags(tag string) []string {
	if tag == "" {
		return nil
	}
	return []string{"--tag", tag}
}

func (r *run) fetchVersion(tag, source string) attempt {
	flags := append(getTagFlags(tag), "--preserve-modes", "--source", source)
	return r.fetchTree(readerSite, project+":", collection, flags...)
}

// recordFetch requires that result is exactly one version of tag.
func (r *run) recordFetch(tag string, result attempt) {
	r.history.addOperation(projectOperation{attempt: result, step: func(state projectState) (projectState, []string) {
		version, exists := state.getVersion(tag)
		if !exists {
			return state, []string{"the tag does not exist"}
		}
		return state, version.listDifferences(result)
	}})
}

// fetchProject runs beside commands and crashes, so it may fail.
func (r *run) fetchProject(tag, source string) {
	if result := r.fetchVersion(tag, source); result.err == nil {
		r.recordFetch(tag, result)
	}
}

// listTags also records that the project has exactly these tags.
func (r *run) listTags() (tags []string) {
	require.NoError(r.t, r.retryCommand(0, []string{"project", "tag", project}, func(result attempt) bool {
		if result.err != nil {
			return false
		}
		for _, line := range simtest.DecodeLines[struct{ Tag string }](r.t, result.CommandResult) {
			tags = append(tags, line.Tag)
		}
		slices.Sort(tags)
		step := func(state projectState) (projectState, []string) {
			if expected := slices.Sorted(maps.Keys(state.tags)); !slices.Equal(expected, tags) {
				return state, []string{fmt.Sprintf("the tags are %q, expected %q", tags, expected)}
			}
			return state, nil
		}
		r.history.addOperation(projectOperation{attempt: result, step: step})
		return true
	}))
	return tags
}

// verifyProject restores the project and every tag from durable copies, and checks the whole history.
func (r *run) verifyProject() {
	trees := map[string]filetree.Tree{}
	for _, tag := range append(r.listTags(), "") {
		result := r.retryFetch(func() attempt { return r.fetchVersion(tag, "durable") }, func(result attempt) []string {
			if result.ExitCode == exitNotFound {
				return nil // The model decides whether the tag has withdrawn items.
			}
			return requireSuccess(result)
		})
		r.recordFetch(tag, result)
		trees[tag] = result.tree
	}
	require.NoError(r.t, r.history.checkLinearizability())
	r.projectTree = trees[""]
	delete(trees, "")
	for tag, tree := range trees {
		r.verifyWithdrawals(tag, tree)
	}
	r.tagTrees = trees
	r.stopAfterFailure()
}
