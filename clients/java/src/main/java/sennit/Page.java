package sennit;

import java.util.List;

/**
 * Some entries in the region's order. It may have none.
 *
 * @param bookmark the place after the last of them. It works in any region, for the same topics and keys.
 * @param atEnd whether the reader has had all that the region held when the read began
 */
public record Page(List<Entry> entries, String bookmark, boolean atEnd) {}
