package protectjob

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// maxQueuedBytes bounds the pages that a fileQueue keeps in memory: about 300,000 files.
const maxQueuedBytes = 32 << 20

// fileQueue passes file versions from one goroutine to another, and never blocks the first. Past
// maxQueuedBytes it keeps them in a file without a name.
type fileQueue struct {
	directories []string
	// file and fileSize belong to the adding goroutine.
	file     *os.File
	fileSize int64

	mutex       sync.Mutex
	changed     sync.Cond
	pages       []queuedPage
	queuedBytes int
	isClosed    bool
	err         error
}

// queuedPage is an encoded pb.StageScanProgress, in memory or in the file.
type queuedPage struct {
	encoded []byte
	section *io.SectionReader
}

// newFileQueue returns a queue whose file will be in the first of directories that accepts it.
func newFileQueue(directories []string) *fileQueue {
	q := &fileQueue{directories: directories}
	q.changed.L = &q.mutex
	return q
}

func (q *fileQueue) addFiles(files []*pb.FileVersion) error {
	if len(files) == 0 {
		return nil
	}
	encoded, err := proto.Marshal(&pb.StageScanProgress{UnsavedFiles: files})
	if err != nil {
		return err
	}
	page := queuedPage{encoded: encoded}
	q.mutex.Lock()
	isFull := q.queuedBytes >= maxQueuedBytes
	q.mutex.Unlock()
	if isFull {
		if page, err = q.writePage(encoded); err != nil {
			return fmt.Errorf("queue the files to save: %w", err)
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pages, q.queuedBytes = append(q.pages, page), q.queuedBytes+len(page.encoded)
	q.changed.Signal()
	return nil
}

func (q *fileQueue) writePage(encoded []byte) (page queuedPage, err error) {
	for i := 0; q.file == nil && i < len(q.directories); i++ {
		if q.file, err = os.CreateTemp(q.directories[i], "queue-"); err == nil {
			err = os.Remove(q.file.Name())
		}
	}
	if err == nil {
		_, err = q.file.Write(encoded)
	}
	page.section = io.NewSectionReader(q.file, q.fileSize, int64(len(encoded)))
	q.fileSize += int64(len(encoded))
	return page, err
}

// closeQueue ends listFiles after the queued files, or at once with err if that is not nil.
func (q *fileQueue) closeQueue(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed, q.err = true, err
	q.changed.Signal()
}

// discardFile requires that listFiles has returned.
func (q *fileQueue) discardFile() {
	if q.file != nil {
		_ = q.file.Close() // Nothing reads it any more.
	}
}

// takePage returns io.EOF at the end of the queue.
func (q *fileQueue) takePage() (queuedPage, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.pages) == 0 && !q.isClosed {
		q.changed.Wait()
	}
	if q.err != nil || len(q.pages) == 0 {
		return queuedPage{}, cmp.Or(q.err, io.EOF)
	}
	page := q.pages[0]
	q.pages[0] = queuedPage{}
	q.pages, q.queuedBytes = q.pages[1:], q.queuedBytes-len(page.encoded)
	return page, nil
}

func (q *fileQueue) listFiles(yield func(*pb.FileVersion, error) bool) {
	for {
		page, err := q.takePage()
		if err == io.EOF { //nolint:errorlint // The error of closeQueue may wrap an EOF.
			return
		}
		if page.section != nil {
			page.encoded, err = io.ReadAll(page.section)
		}
		decoded := &pb.StageScanProgress{}
		if err = cmp.Or(err, proto.Unmarshal(page.encoded, decoded)); err != nil {
			yield(nil, err)
			return
		}
		for _, file := range decoded.UnsavedFiles {
			if !yield(file, nil) {
				return
			}
		}
	}
}
