package chaos

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"lukechampine.com/blake3"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

func computeHash(data []byte) string {
	sum := blake3.Sum256(data)
	return hex.EncodeToString(sum[:])
}

// contentStore keeps every version that a publisher wrote, by hash.
type contentStore struct{ versions sync.Map }

func (s *contentStore) addVersion(data []byte) string {
	hash := computeHash(data)
	s.versions.Store(hash, data)
	return hash
}

// getVersion returns nil for a hash that no publisher wrote.
func (s *contentStore) getVersion(hash string) []byte {
	value, _ := s.versions.Load(hash)
	data, _ := value.([]byte)
	return data
}

const deniedExitCode, unavailableExitCode, corruptExitCode, placementExitCode = 3, 4, 5, 6

// commandError is a failed command with its exit code.
type commandError struct {
	error
	exitCode int
}

func (c *campaign) runCommand(ctx context.Context, profile string, arguments ...string) ([]byte, error) {
	result, err := c.federation.RunCommand(ctx, profile, append([]string{"--json", "--timeout", requestTimeout.String()}, arguments...)...)
	if err != nil {
		return result.Stdout, commandError{err, result.ExitCode}
	}
	return result.Stdout, nil
}

func (c *campaign) runUserCommand(ctx context.Context, site string, arguments ...string) error {
	_, err := c.runCommand(ctx, c.federation.GetUserProfile(site), arguments...)
	return err
}

func (c *campaign) runAdminCommand(ctx context.Context, site string, arguments ...string) ([]byte, error) {
	return c.runCommand(ctx, c.federation.GetAdminProfile(site), arguments...)
}

func classifyError(err error) history.Outcome {
	var failure commandError
	errors.As(err, &failure)
	switch kind := client.GetErrorKind(err); {
	case err == nil:
		return history.OK
	case failure.exitCode == deniedExitCode, kind == client.KindDenied, kind == client.KindNotFound:
		return history.Refused
	case failure.exitCode == unavailableExitCode, kind == client.KindUnavailable:
		return history.Unavailable
	case failure.exitCode == corruptExitCode, kind == client.KindCorrupt:
		return history.Corrupt
	}
	return history.Failed
}

// recordOperation times operation, which may add its response to the event, and records the outcome.
func (c *campaign) recordOperation(event history.Event, operation func(*history.Event) error) error {
	if event.Start == 0 {
		event.Start = c.recorder.GetTime()
	}
	err := operation(&event)
	event.Outcome = classifyError(err)
	if err != nil {
		event.Error = fmt.Sprintf("%.600s", err)
	}
	c.recorder.Record(event)
	return err
}

func newClientEvent(kind history.Kind, site string, target client.Target) history.Event {
	return history.Event{Kind: kind, Site: site, User: sim.GetUser(site), Name: target.Name, Path: target.Path}
}

// openedFile is a resolved version, whose reads the serving nodes must authorize anew.
type openedFile struct {
	*client.File
	readEvent history.Event
}

func (c *campaign) resolveFile(ctx context.Context, site string, target client.Target, source client.Source) (openedFile, error) {
	file := openedFile{readEvent: newClientEvent(history.Read, site, target)}
	file.readEvent.Source = string(source)
	event := file.readEvent
	event.Kind = history.Resolve
	err := c.recordOperation(event, func(event *history.Event) (err error) {
		if file.File, err = c.clients[site].OpenFile(ctx, target, client.OpenOptions{Source: source}); err == nil {
			event.Hash, file.readEvent.Hash = file.Hash, file.Hash
		}
		return err
	})
	return file, err
}

// digestWriter hashes and counts what it receives.
type digestWriter struct {
	hasher    *blake3.Hasher
	byteCount uint64
}

func (w *digestWriter) Write(data []byte) (int, error) {
	w.byteCount += uint64(len(data))
	return w.hasher.Write(data)
}

// readRange reads a range into event's digests. After an error it expects a prefix of the range.
func (c *campaign) readRange(ctx context.Context, file *client.File, offset, length uint64, event *history.Event) error {
	output := &digestWriter{hasher: blake3.New(32, nil)}
	_, err := file.WriteRange(ctx, output, offset, length)
	if err == nil || output.byteCount > 0 {
		expected := c.contents.getVersion(file.Hash)
		expected = expected[min(offset, uint64(len(expected))):]
		if err != nil {
			length = min(length, output.byteCount)
		}
		event.ActualDigest, event.ExpectedDigest = hex.EncodeToString(output.hasher.Sum(nil)), computeHash(expected[:min(length, uint64(len(expected)))])
	}
	return err
}

func (c *campaign) readFile(ctx context.Context, file openedFile, offset, length uint64) error {
	return c.recordOperation(file.readEvent, func(event *history.Event) error {
		return c.readRange(ctx, file.File, offset, length, event)
	})
}

func (c *campaign) resolveAndReadFile(ctx context.Context, site string, target client.Target, source client.Source) error {
	file, err := c.resolveFile(ctx, site, target, source)
	if err != nil {
		return err
	}
	return c.readFile(ctx, file, 0, client.ToEnd)
}

// fetchDirectory runs 'fedstore fetch', and records the hash of every file that has its final name.
func (c *campaign) fetchDirectory(ctx context.Context, site string, target client.Target, source client.Source) error {
	outputDirectory, err := os.MkdirTemp(c.directory, "fetch-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(outputDirectory)
	event := newClientEvent(history.Fetch, site, target)
	event.Source = string(source)
	return c.recordOperation(event, func(event *history.Event) error {
		err := c.runUserCommand(ctx, site, "fetch", target.String(), outputDirectory, "--source", event.Source)
		event.Files = map[string]string{}
		output := os.DirFS(outputDirectory)
		return errors.Join(err, fs.WalkDir(output, ".", func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || !strings.HasSuffix(path, dataSuffix) || strings.HasPrefix(filepath.Base(path), ".") {
				return err
			}
			data, err := fs.ReadFile(output, path)
			event.Files[path] = computeHash(data)
			return err
		}))
	})
}

func (c *campaign) listEntries(ctx context.Context, site string, target client.Target, options client.ListOptions) ([]client.Entry, error) {
	var entries []client.Entry
	options.Recursive = true
	for entry, err := range c.clients[site].List(ctx, target, options) {
		if err != nil {
			return nil, err
		}
		if entry.Type == client.TypeFile {
			entries = append(entries, entry)
		}
	}
	return entries, nil
}
