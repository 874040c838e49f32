/**
 * A client of Sennit, a shared log, over its HTTP interface.
 *
 * <p>Connect a {@link sennit.SennitClient} to a region, and append and read through a {@link sennit.Session}. The nodes place,
 * order and merge entries. This package batches appends, retries them exactly once, resumes reads, and fails over among the
 * region's nodes.
 */
package sennit;
