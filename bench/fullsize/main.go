// Command fullsize generates a collection of incompressible files from a seed, and compares a directory with that
// collection, so that no original has to be kept.
package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
)

const (
	// sizeDeviation is that of the logarithm of the sizes. The largest of 450 files has about 30 times the mean size.
	sizeDeviation = 1.5
	bufferSize    = 1 << 20
)

type collection struct {
	seed       uint64
	fileCount  int
	totalBytes int64
}

func main() {
	var c collection
	flag.Uint64Var(&c.seed, "seed", 1, "selects the sizes and the contents")
	flag.IntVar(&c.fileCount, "file-count", 1, "number of files")
	flag.Int64Var(&c.totalBytes, "total-bytes", 1, "size of all files")
	flag.Parse()
	run := map[string]func(string) error{"generate": c.generateFiles, "compare": c.compareFiles}[flag.Arg(0)]
	if run == nil || flag.NArg() != 2 || c.fileCount < 1 || c.totalBytes < 0 {
		fmt.Fprintln(os.Stderr, "usage: fullsize -seed N -file-count N -total-bytes N generate|compare DIRECTORY")
		os.Exit(2)
	}
	if err := run(flag.Arg(1)); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// listSizes returns log-normal sizes whose sum is c.totalBytes.
func (c collection) listSizes() []int64 {
	random, weights, totalWeight := rand.New(rand.NewPCG(c.seed, 0)), make([]float64, c.fileCount), 0.0
	for i := range weights {
		weights[i] = math.Exp(sizeDeviation * random.NormFloat64())
		totalWeight += weights[i]
	}
	sizes, remainingBytes := make([]int64, c.fileCount), c.totalBytes
	for i := range sizes {
		sizes[i] = int64(weights[i] / totalWeight * float64(c.totalBytes))
		remainingBytes -= sizes[i]
	}
	sizes[0] += remainingBytes
	return sizes
}

// visitFiles calls visit with the path beneath directory and the content of each file.
func (c collection) visitFiles(directory string, visit func(path string, content io.Reader) error) error {
	for index, size := range c.listSizes() {
		var key [32]byte
		binary.LittleEndian.PutUint64(key[:], c.seed)
		binary.LittleEndian.PutUint64(key[8:], uint64(index))
		path := filepath.Join(directory, fmt.Sprintf("run-%03d", index/50), fmt.Sprintf("frame-%06d.bin", index))
		if err := visit(path, io.LimitReader(rand.NewChaCha8(key), size)); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func (c collection) generateFiles(directory string) error {
	buffer := make([]byte, bufferSize)
	return c.visitFiles(directory, func(path string, content io.Reader) error {
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return err
		}
		file, err := os.Create(path)
		if err != nil {
			return err
		}
		_, err = io.CopyBuffer(struct{ io.Writer }{file}, content, buffer) // File.ReadFrom would use a small buffer.
		return errors.Join(err, file.Close())
	})
}

// compareFiles fails unless directory has exactly the files of c.
func (c collection) compareFiles(directory string) error {
	fileCount := 0
	err := filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			fileCount++
		}
		return err
	})
	if err != nil {
		return err
	} else if fileCount != c.fileCount {
		return fmt.Errorf("%s has %d files, expected %d", directory, fileCount, c.fileCount)
	}
	expected, actual := make([]byte, bufferSize), make([]byte, bufferSize)
	return c.visitFiles(directory, func(path string, content io.Reader) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		for offset, count := 0, bufferSize; count == bufferSize; offset += count {
			expectedCount, _ := io.ReadFull(content, expected)
			if count, err = io.ReadFull(file, actual); err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
				return err
			}
			if !bytes.Equal(expected[:expectedCount], actual[:count]) {
				return fmt.Errorf("the content differs within %d bytes of offset %d", bufferSize, offset)
			}
		}
		return nil
	})
}
