package chaos

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

const (
	dataSuffix = ".dat"
	// fixedPath never changes, and is never released or removed from its project.
	fixedPath = "fixed" + dataSuffix
)

var (
	// Files in work/ are edited, deleted and protected. The first sharedWorkPathCount are in the project.
	workPaths = generatePaths("work", 16)
	// Files in archive/ never change, and are protected and released.
	archivePaths = generatePaths("archive", 4)
	// fileSizes cover one block, block boundaries and, rarely, more than one row of a stripe.
	fileSizes = append(slices.Repeat([]int{16, 100, 3000, 3000, 20_000, 20_000, 70_000, 256 << 10, 256<<10 + 1, 700_000}, 4), 5_000_000)
)

const sharedWorkPathCount = 5

func generatePaths(directory string, count int) []string {
	var paths []string
	for index := range count {
		paths = append(paths, fmt.Sprintf("%s/%02d%s", directory, index, dataSuffix))
	}
	return paths
}

// publisher is the only writer of one collection, so it knows the hash of every file at all times.
type publisher struct {
	*campaign
	site, collection, region string
	random                   *rand.Rand
	hashes                   map[string]string
	// sizes are those of new files.
	sizes []int
}

// addPublisher returns the owner of a new collection, whose saved versions are restored at the end.
func (c *campaign) addPublisher(site, prefix string, sizes ...int) *publisher {
	added := &publisher{campaign: c, site: site, collection: prefix + "-" + site, random: c.newRandom(prefix + site), hashes: map[string]string{}, sizes: sizes}
	c.publishers = append(c.publishers, added)
	return added
}

func (p *publisher) getDirectory() string { return filepath.Join(p.getDataRoot(), p.collection) }

// editFile replaces, overwrites in place or deletes the file at path. An overwrite keeps the size and
// the modification time.
func (p *publisher) editFile(path string, mayDelete bool) error {
	event := history.Event{Kind: history.Edit, Site: p.site, Name: p.collection}
	return p.recordOperation(event, func(event *history.Event) (err error) {
		fullPath, previous := filepath.Join(p.getDirectory(), path), p.contents.getVersion(p.hashes[path])
		switch choice := p.random.IntN(10); {
		case previous != nil && mayDelete && choice == 0:
			delete(p.hashes, path)
			err = os.Remove(fullPath)
		case previous != nil && choice < 5:
			data, offset := slices.Clone(previous), 8*p.random.IntN(len(previous)/8)
			binary.LittleEndian.PutUint64(data[offset:], p.random.Uint64())
			p.hashes[path] = p.contents.addVersion(data)
			err = overwriteRange(fullPath, data[offset:offset+8], int64(offset))
		default:
			data := generateBytes(p.random, drawItem(p.random, p.sizes))
			p.hashes[path] = p.contents.addVersion(data)
			temporaryPath := p.getDirectory() + ".tmp"
			err = errors.Join(os.MkdirAll(filepath.Dir(fullPath), 0o755), os.WriteFile(temporaryPath, data, 0o644), os.Rename(temporaryPath, fullPath))
		}
		event.Files = map[string]string{path: p.hashes[path]}
		return err
	})
}

func overwriteRange(path string, data []byte, offset int64) error {
	information, err := os.Stat(path)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, file.Close(), os.Chtimes(path, time.Time{}, information.ModTime()))
}

func (p *publisher) publishDirectory(ctx context.Context) error {
	event := history.Event{Kind: history.Publish, Site: p.site, Name: p.collection, Files: p.hashes}
	return p.recordOperation(event, func(*history.Event) error {
		result, err := p.clients[p.site].Publish(ctx, p.getDirectory(), p.collection, client.PublishOptions{Region: p.region})
		if err == nil && result.SkippedCount > 0 {
			return fmt.Errorf("%d files were skipped", result.SkippedCount)
		}
		return err
	})
}

// protectFiles requires that the last edit was followed by an acknowledged rescan.
func (p *publisher) protectFiles(ctx context.Context, prefix string) error {
	event := history.Event{Kind: history.Protect, Site: p.site, Name: p.collection, Path: prefix, Files: maps.Clone(p.hashes), Regions: []string{cmp.Or(p.region, "valley")}}
	maps.DeleteFunc(event.Files, func(path, _ string) bool { return !strings.HasPrefix(path, prefix) })
	return p.recordOperation(event, func(*history.Event) error {
		_, err := p.writeClients[p.site].Protect(ctx, client.Target{Name: p.collection, Path: prefix}, client.ProtectOptions{})
		return err
	})
}

func (p *publisher) releaseFile(ctx context.Context, path string) error {
	event := history.Event{Kind: history.Release, Site: p.site, Name: p.collection, Path: path, Files: map[string]string{path: p.hashes[path]}}
	return p.recordOperation(event, func(*history.Event) error {
		return p.runUserCommand(ctx, p.site, "unprotect", p.collection+":"+path)
	})
}

// listCollection may run concurrently with the publisher's other methods.
func (p *publisher) listCollection(ctx context.Context, isLinearizable bool, summarize func([]client.Entry) map[string]string) error {
	event := history.Event{Kind: history.LocalList, Site: p.site, User: sim.GetUser(p.site), Name: p.collection}
	if isLinearizable {
		event.Kind = history.List
	}
	return p.recordOperation(event, func(event *history.Event) error {
		entries, err := p.listEntries(ctx, p.site, client.Target{Name: p.collection}, client.ListOptions{Linearizable: isLinearizable})
		if err == nil {
			event.Files = summarize(entries)
		}
		return err
	})
}

// lookUpFile may run concurrently with the publisher's other methods. "Not found" is an answer.
func (p *publisher) lookUpFile(ctx context.Context, path string) error {
	target := client.Target{Name: p.collection, Path: path}
	return p.recordOperation(newClientEvent(history.Lookup, p.site, target), func(event *history.Event) error {
		entry, _, err := p.clients[p.site].Stat(ctx, target)
		event.Files = map[string]string{path: entry.Hash}
		if client.GetErrorKind(err) == client.KindNotFound {
			return nil
		}
		return err
	})
}

func getHashesByPath(entries []client.Entry) map[string]string {
	hashes := map[string]string{}
	for _, entry := range entries {
		hashes[entry.Path] = entry.Hash
	}
	return hashes
}

// bulkFileCount needs three batches of the publishing protocol for one rescan.
const bulkFileCount = 9000

// bulkPublisher changes the modification time of every file to the number of the round. Its history
// has three pseudo-files: the oldest and the newest round in the index, and the number of files.
type bulkPublisher struct {
	publisher
	round int64
}

func summarizeRounds(oldest, newest int64, fileCount int) map[string]string {
	return map[string]string{"oldest round": fmt.Sprint(oldest), "newest round": fmt.Sprint(newest), "file count": fmt.Sprint(fileCount)}
}

func summarizeBulkEntries(entries []client.Entry) map[string]string {
	if len(entries) == 0 {
		return nil
	}
	var rounds []int64
	for _, entry := range entries {
		rounds = append(rounds, entry.ModificationTime.Unix())
	}
	return summarizeRounds(slices.Min(rounds), slices.Max(rounds), len(entries))
}

func (b *bulkPublisher) editAllFiles() error {
	b.round++
	b.hashes = summarizeRounds(b.round, b.round, bulkFileCount)
	return b.recordOperation(history.Event{Kind: history.Edit, Site: b.site, Name: b.collection, Files: b.hashes}, func(*history.Event) error {
		err := os.MkdirAll(b.getDirectory(), 0o755)
		for index := 0; index < bulkFileCount && err == nil; index++ {
			path := filepath.Join(b.getDirectory(), fmt.Sprint(index))
			if b.round == 1 {
				err = os.WriteFile(path, nil, 0o644)
			}
			err = errors.Join(err, os.Chtimes(path, time.Time{}, time.Unix(b.round, 0)))
		}
		return err
	})
}

func (b *bulkPublisher) runRound(ctx context.Context) error {
	if err := b.editAllFiles(); err != nil {
		return err
	}
	if err := b.publishDirectory(ctx); err != nil {
		return err
	}
	return b.listCollection(ctx, b.round%4 != 0, summarizeBulkEntries)
}
