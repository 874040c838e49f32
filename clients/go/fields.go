package sennit

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"time"
)

// In this form of body, each field is a byte for its kind, four for its length, and then its bytes. docs/HTTP.md has the kinds.
const fieldsType = "application/vnd.sennit.fields"

const (
	fieldData          = 1
	fieldNullData      = 2
	fieldKey           = 3
	fieldHeaderName    = 4
	fieldHeaderValue   = 5
	fieldOtherKey      = 7
	fieldOtherTopic    = 8
	fieldTagKeys       = 9
	fieldTag           = 10
	fieldGuard         = 11
	fieldUnlessChanged = 12
	fieldStamp         = 16
	fieldTime          = 17
	fieldOrigin        = 18
	fieldShards        = 19
	fieldStartsAnew    = 20
	fieldContext       = 32
	fieldAtEnd         = 33
	fieldBookmark      = 34
	fieldProblem       = 35
	fieldBatch         = 36

	maxFieldBytes = 64 << 20
	// Small fields share an allocation of this size.
	slabBytes = 16 << 10
)

func putField[T string | []byte](body []byte, kind byte, value T) []byte {
	return append(binary.BigEndian.AppendUint32(append(body, kind), uint32(len(value))), value...)
}

func putRecord(body []byte, r *Record) []byte {
	kind := byte(fieldKey)
	for _, key := range r.Keys {
		body, kind = putField(body, kind, key), fieldOtherKey
	}
	for _, other := range r.OtherKeys {
		body = putField(putField(body, fieldOtherTopic, other.Topic), fieldOtherKey, other.Key)
	}
	for _, header := range r.Headers {
		body = putField(putField(body, fieldHeaderName, header.Name), fieldHeaderValue, header.Value)
	}
	if r.TagKeys {
		body = putField(body, fieldTagKeys, "")
	}
	for _, tag := range r.Tags {
		body = putField(body, fieldTag, tag)
	}
	for _, guard := range r.Guards {
		body = putField(body, fieldGuard, guard)
	}
	if r.UnlessChanged != nil {
		body = putField(body, fieldUnlessChanged, string(*r.UnlessChanged))
	}
	return putField(body, fieldData, r.Data)
}

// A wirePage is a page of a read, or a group's batch.
type wirePage struct {
	Page
	context, batch string
	problem        *Error
}

type decoder struct {
	in   *bufio.Reader
	slab []byte
}

func newDecoder(body io.Reader) *decoder { return &decoder{in: bufio.NewReaderSize(body, slabBytes)} }

func (d *decoder) field() (kind byte, value []byte, err error) {
	head, err := d.in.Peek(5)
	if err != nil {
		return 0, nil, err
	}
	kind, length := head[0], int(binary.BigEndian.Uint32(head[1:]))
	if length < 0 || length > maxFieldBytes || kind == fieldTime && length != 8 {
		return 0, nil, fmt.Errorf("a field of kind %d claims %d bytes", kind, length)
	}
	if length >= len(d.slab) {
		d.slab = make([]byte, max(length, slabBytes))
	}
	value, d.slab = d.slab[:length:length], d.slab[length:]
	if _, err = d.in.Discard(5); err == nil {
		_, err = io.ReadFull(d.in, value)
	}
	return kind, value, err
}

// page gives nothing of a page that is cut short.
func (d *decoder) page() (wirePage, error) {
	var page wirePage
	var entry Entry
	for {
		kind, value, err := d.field()
		if err != nil {
			return wirePage{}, err
		}
		switch kind {
		case fieldData:
			entry.Data = value
			fallthrough
		case fieldNullData:
			page.Entries, entry = append(page.Entries, entry), Entry{}
		case fieldKey:
			entry.Key = value
		case fieldHeaderName:
			entry.Headers = append(entry.Headers, Header{Name: string(value)})
		case fieldHeaderValue:
			if len(entry.Headers) > 0 {
				entry.Headers[len(entry.Headers)-1].Value = value
			}
		case fieldStamp:
			entry.Stamp = Stamp(value)
		case fieldTime:
			entry.Time = time.UnixMilli(int64(binary.BigEndian.Uint64(value)))
		case fieldOrigin:
			entry.Origin = string(value)
		case fieldShards:
			entry.Shards = string(value)
		case fieldStartsAnew:
			entry.StartsAnew = true
		case fieldContext:
			page.context = string(value)
		case fieldAtEnd:
			page.AtEnd = true
		case fieldBookmark:
			page.Bookmark = Bookmark(value)
			return page, nil
		case fieldBatch:
			page.batch = string(value)
			return page, nil
		case fieldProblem:
			return wirePage{problem: parseProblem(http.StatusOK, value)}, nil
		}
	}
}
