package agent

import (
	"bytes"
	"cmp"
	"context"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/fetch"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// linkHistory resolves the saved versions of symbolic links.
type linkHistory struct {
	agent      *agent
	collection *pb.Collection
	// job comes from prepareJob or prepareRootlessJob.
	job            scan.Job
	engine         *fetch.Engine
	versionsByPath map[string][]*pb.FileVersion
	// savedDirectories has the paths with a copy beneath them.
	savedDirectories map[string]bool
}

func (a *agent) newLinkHistory(
	collection *pb.Collection, job scan.Job, versionsByPath map[string][]*pb.FileVersion,
) *linkHistory {
	job.Filter = &dataset.Filter{} // A target may have been saved before its exclusion.
	return &linkHistory{a, collection, job, a.newCopyEngine(), versionsByPath, map[string]bool{}}
}

// prepareRootlessJob is prepareJob for a linkHistory that ignores the file system. It needs no runExclusive.
func (u *updater) prepareRootlessJob(collection *pb.Collection) (job scan.Job, release func(), _ error) {
	database, err := u.agent.cache.Acquire()
	if err != nil {
		return job, nil, err
	}
	job = scan.Job{Cache: database.GetCollection(collection.Id), WorkCount: &u.workCount, Tasks: &scan.Tasks{}}
	return job, func() { job.Tasks.ReleaseAfterTasks(database.Release) }, nil
}

// scanCopies visits every version within path that has a copy, released ones included.
func (p *regionPolicy) scanCopies(ctx context.Context, path string, visit func(*pb.Entry)) error {
	u := p.agent.getUpdater(p.collection.Name)
	query := &pb.ListRequest{Name: p.collection.Name, Path: []byte(path), IncludeVersions: true}
	for entry, err := range p.agent.listEntries(ctx, query) {
		if errcode.Get(err) == errcode.NotFound {
			break
		} else if err != nil {
			return err
		}
		u.workCount.Add(1)
		if entry.Region != "" {
			visit(entry)
		}
	}
	return nil
}

// loadLinkHistory lists the saved versions of the links within path, except lost ones.
func (p *regionPolicy) loadLinkHistory(ctx context.Context, job scan.Job, path string) (*linkHistory, error) {
	h := p.agent.newLinkHistory(p.collection, job, map[string][]*pb.FileVersion{})
	return h, p.scanCopies(ctx, path, func(entry *pb.Entry) {
		if file := entry.File; file.Type == pb.EntryType_ENTRY_TYPE_SYMLINK && !entry.IsCopyLost {
			h.versionsByPath[string(file.Path)] = append(h.versionsByPath[string(file.Path)], file)
		}
		parent, _ := dataset.SplitPath(string(entry.File.Path))
		for ; !h.savedDirectories[parent]; parent, _ = dataset.SplitPath(parent) {
			h.savedDirectories[parent] = true
		}
	})
}

// readText returns nil if the copy of link has been deleted since it was listed.
func (h *linkHistory) readText(ctx context.Context, link *pb.FileVersion) ([]byte, error) {
	if text, err := h.job.Cache.GetLinkText(link.Hash); text != nil || err != nil {
		return text, err
	}
	text, err := h.engine.ReadLinkText(ctx, h.collection.Name, link)
	if errcode.Get(err) == errcode.Denied {
		return nil, nil
	} else if err != nil {
		return nil, errcode.New(errcode.Get(err), "read version %.32x of symbolic link %q to find its target: %w",
			link.Hash, link.Path, errcode.FromRPC(err))
	}
	return text, h.job.Cache.StoreLinkText(text)
}

// resolveVersions follows the links at paths through every combination of the present and the saved versions of the
// links in their chains. Any other entry, even an absent one, counts as a directory.
func (h *linkHistory) resolveVersions(ctx context.Context, paths []string) ([]resolvedLink, error) {
	return h.resolveConcurrently(ctx, paths, h.listChains)
}

// resolveConcurrently joins the results of listChains for paths.
func (h *linkHistory) resolveConcurrently(
	ctx context.Context, paths []string, listChains func(context.Context, string) ([]resolvedLink, error),
) ([]resolvedLink, error) {
	chains := make([][]resolvedLink, len(paths))
	err := h.job.Tasks.RunTask(ctx, func() error {
		tasks, ctx := errgroup.WithContext(ctx)
		tasks.SetLimit(maxLinkReadCount)
		for i, path := range paths {
			tasks.Go(func() (err error) {
				chains[i], err = listChains(ctx, path)
				return err
			})
		}
		return tasks.Wait()
	})
	if err != nil {
		return nil, err
	}
	return slices.Concat(chains...), nil
}

// textChoice is a path of a chain with the texts that remain to be followed. A nil text stands for a directory.
type textChoice struct {
	chainState
	texts       [][]byte
	hasVersions bool
}

// chainState is a path of a chain with the components that remain to be resolved.
type chainState struct{ path, suffix string }

// listChains is a depth-first search, in which each resolution uses the first text of every choice. It visits each
// state once, unless what follows a state may depend on the chain before it: on a link that recurs with another suffix,
// or on the hop count.
func (h *linkHistory) listChains(ctx context.Context, linkPath string) (chains []resolvedLink, err error) {
	u := h.agent.getUpdater(h.collection.Name)
	var choices []textChoice
	var resolver *linkResolver
	isVisited, canPrune := map[chainState]bool{}, true
	resolver = u.newLinkResolver(h.job, h.collection, func(path string, presentText []byte, _ bool) ([]byte, bool) {
		state := chainState{path, strings.Join(resolver.remainingComponents, "/")}
		index := slices.IndexFunc(choices, func(choice textChoice) bool { return choice.path == path })
		if index < 0 {
			texts, readErr := h.listTexts(ctx, path, presentText)
			choice := textChoice{state, texts, len(texts) > 1}
			if canPrune && choice.hasVersions && isVisited[state] {
				choice.texts = [][]byte{[]byte(filepath.Base(path))} // A link to itself ends the chain.
			}
			isVisited[state] = true
			index, choices, err = len(choices), append(choices, choice), cmp.Or(err, readErr)
		}
		canPrune = canPrune && (!choices[index].hasVersions || choices[index].chainState == state)
		return choices[index].texts[0], true
	})
	for ctx.Err() == nil && err == nil {
		u.workCount.Add(1)
		chain := resolvedLink{path: linkPath}
		resolver.resolveLink(&chain)
		canPrune = canPrune && len(chain.targets) < symlink.MaxHopCount-1
		if len(chain.targets) > 0 {
			chains = append(chains, chain)
		}
		for len(choices) > 0 && len(choices[len(choices)-1].texts) == 1 {
			choices = choices[:len(choices)-1]
		}
		if len(choices) == 0 {
			break
		}
		last := &choices[len(choices)-1]
		last.texts = last.texts[1:]
	}
	return chains, cmp.Or(err, ctx.Err())
}

// listTexts returns the texts that path has had, and nil if it may have been a directory. After an error, it lacks
// some texts.
func (h *linkHistory) listTexts(ctx context.Context, path string, presentText []byte) ([][]byte, error) {
	texts, presentHash := [][]byte{nil}, content.Sum(presentText)
	if presentText != nil {
		texts = append(texts, presentText)
	}
	for _, link := range h.versionsByPath[path] {
		if bytes.Equal(link.Hash, presentHash[:]) {
			continue
		}
		text, err := h.readText(ctx, link)
		if err != nil {
			return texts, err
		}
		texts = append(texts, text)
	}
	if len(texts) > 1 && !h.savedDirectories[path] && (presentText != nil || h.job.Root == nil) {
		return texts[1:], nil
	}
	return texts, nil
}
