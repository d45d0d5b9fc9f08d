<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.fdrepair</groupId>
    <artifactId>fdrepair-parent</artifactId>
    <version>0.3.1</version>
  </parent>
  <artifactId>fdrepair-storage</artifactId>
  <description>Segments, memtable, patches, snapshots and compaction.</description>

  <dependencies>
    <dependency>
      <groupId>dev.fdrepair</groupId>
      <artifactId>fdrepair-core</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.protobuf</groupId>
      <artifactId>protobuf-java</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.fdrepair</groupId>
      <artifactId>fdrepair-workload</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
