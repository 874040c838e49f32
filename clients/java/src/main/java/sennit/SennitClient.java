package sennit;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The connections to one region. It is safe for concurrent use. */
public final class SennitClient implements AutoCloseable {
  final Region region;
  /** Each task drains one session's appends to one topic. */
  final ExecutorService senders = newPool("sennit-sender");
  /** It runs heartbeats, and completes futures, so that a callback may itself append and wait. */
  final ExecutorService background = newPool("sennit-background");

  private SennitClient(Region region) {
    this.region = region;
  }

  /** Takes the URL of at least one of the region's nodes, such as {@code https://east-1.example.com:8400}. */
  public static Builder builder(String... nodes) {
    return new Builder(nodes);
  }

  /** Starts a session that has seen nothing. */
  public Session newSession() {
    return new Session(this);
  }

  /** Makes a topic in every region. It is safe to repeat. */
  public void createTopic(String name, int shards) {
    try {
      region.call(new Request("PUT", "/v1/topics/" + Request.escape(name)).with("shards", shards));
    } catch (Failure failure) {
      throw new SennitException(failure);
    }
  }

  /** Waits until every append that has been submitted is over. Later ones are refused. */
  @Override
  public void close() {
    senders.shutdown();
    try {
      senders.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
    } catch (InterruptedException interrupted) {
      throw new SennitException(Failure.cancelled());
    }
  }

  private static ExecutorService newPool(String name) {
    return Executors.newCachedThreadPool(
        task -> {
          Thread thread = new Thread(task, name);
          thread.setDaemon(true);
          return thread;
        });
  }

  /** How to reach one region. */
  public static final class Builder {
    private final List<String> nodes;
    /** Nothing that it runs ever blocks, and its own pool would hand each request from thread to thread several times. */
    private final HttpClient.Builder http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).executor(Runnable::run);

    private String token;
    private Duration timeout = Duration.ofSeconds(30);
    private boolean onlyGivenNodes;

    private Builder(String... urls) {
      nodes = Arrays.stream(urls).map(url -> url.replaceAll("/+$", "")).toList();
      if (nodes.isEmpty() || !nodes.stream().allMatch(url -> url.matches("https?://.*") && URI.create(url).getHost() != null)) {
        throw new IllegalArgumentException("give the http or https URL of at least one node, and not " + nodes);
      }
    }

    /** A secure cluster needs one. */
    public Builder token(String token) {
      this.token = token.strip();
      return this;
    }

    /** Trusts only the authority in this file, such as the cluster's {@code authority.pem}. */
    public Builder trust(Path pem) throws IOException {
      try (InputStream in = Files.newInputStream(pem)) {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        for (var certificate : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
          store.setCertificateEntry("authority-" + store.size(), certificate);
        }
        if (store.size() == 0) {
          throw new IOException(pem + " has no certificate");
        }
        var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return sslContext(context);
      } catch (GeneralSecurityException bad) {
        throw new IOException(pem + " is not a file of certificates", bad);
      }
    }

    /** The default is the JVM's. */
    public Builder sslContext(SSLContext context) {
      http.sslContext(context);
      return this;
    }

    /** How long a call goes on retrying. The default is 30 s. */
    public Builder timeout(Duration timeout) {
      this.timeout = Objects.requireNonNull(timeout);
      return this;
    }

    /** Keeps the client from asking for the region's other nodes. Use it behind a load balancer. */
    public Builder onlyGivenNodes() {
      onlyGivenNodes = true;
      return this;
    }

    /** Checks the token, and learns the region's nodes. */
    public SennitClient connect() {
      try {
        return new SennitClient(new Region(http.build(), nodes, token, timeout, onlyGivenNodes));
      } catch (Failure failure) {
        throw new SennitException(failure);
      }
    }
  }
}
