package kv

import "cmp"

// CheckedWriter is a Writer that keeps the first error of any of its operations and iterators. Its
// owner can thus discard a transaction even if a state machine has ignored that error, or has turned
// it into a rejection.
type CheckedWriter struct {
	writer Writer
	err    error
}

// NewCheckedWriter returns a writer that passes every call on to writer.
func NewCheckedWriter(writer Writer) *CheckedWriter { return &CheckedWriter{writer: writer} }

// GetError returns the first error so far.
func (w *CheckedWriter) GetError() error { return w.err }

func (w *CheckedWriter) recordError(err error) error {
	w.err = cmp.Or(w.err, err)
	return err
}

// Get implements Reader.
func (w *CheckedWriter) Get(key []byte) ([]byte, bool, error) {
	value, found, err := w.writer.Get(key)
	return value, found, w.recordError(err)
}

// NewIterator implements Reader.
func (w *CheckedWriter) NewIterator(lower, upper []byte) (Iterator, error) {
	iterator, err := w.writer.NewIterator(lower, upper)
	if err != nil {
		return nil, w.recordError(err)
	}
	return &checkedIterator{iterator, w}, nil
}

// Set implements Writer.
func (w *CheckedWriter) Set(key, value []byte) error { return w.recordError(w.writer.Set(key, value)) }

// Delete implements Writer.
func (w *CheckedWriter) Delete(key []byte) error { return w.recordError(w.writer.Delete(key)) }

// DeleteRange implements Writer.
func (w *CheckedWriter) DeleteRange(lower, upper []byte) error {
	return w.recordError(w.writer.DeleteRange(lower, upper))
}

type checkedIterator struct {
	Iterator
	owner *CheckedWriter
}

func (it *checkedIterator) checkMove(isValid bool) bool {
	if !isValid {
		_ = it.owner.recordError(it.GetError())
	}
	return isValid
}

func (it *checkedIterator) First() bool            { return it.checkMove(it.Iterator.First()) }
func (it *checkedIterator) Last() bool             { return it.checkMove(it.Iterator.Last()) }
func (it *checkedIterator) Next() bool             { return it.checkMove(it.Iterator.Next()) }
func (it *checkedIterator) SeekGE(key []byte) bool { return it.checkMove(it.Iterator.SeekGE(key)) }
func (it *checkedIterator) SeekLT(key []byte) bool { return it.checkMove(it.Iterator.SeekLT(key)) }
func (it *checkedIterator) Close() error           { return it.owner.recordError(it.Iterator.Close()) }

func (it *checkedIterator) SeekExact(key []byte) bool {
	return it.checkMove(it.Iterator.SeekExact(key))
}
